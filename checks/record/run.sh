#!/bin/bash
# Records a lab under every kind of request and fault, and judges the record: run.sh [SEED [FLAG...]]. See ../README.md.
export PYTHONDONTWRITEBYTECODE=1
here=$(dirname "$(realpath "$0")")
[ -x bin/slowsync ] || gcc -O2 -o bin/slowsync "$here/slowsync.c" -lpthread || exit 1
if [ $# = 0 ]; then
	status=0
	for faults in "mixed --pods 2" deposed diskmember "web --pods 2" "cache --pods 2" "deposed --controls 5" "pods --pods 2" slowmember; do
		"$0" $RANDOM --faults $faults || status=1
	done
	exit $status
fi
record=$PWD/bin/records/$1
echo "== $*"
rm -rf "$record" && mkdir -p bin/records
unshare -n sh -c 'ip link set lo up && exec "$@"' sh python3 "$here/recorder.py" "$record" --seed "$@" && python3 "$here/judge.py" "$record"
