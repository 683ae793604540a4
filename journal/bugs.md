# Bugs

Every known bug, worst first, with its state.
