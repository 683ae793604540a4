# Whole runs of CI
