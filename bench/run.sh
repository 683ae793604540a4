#!/bin/bash
# Takes the figures that docs/ publishes, and makes their table and plots.
#
#   make bench                                     everything, three times
#   make bench HOSTS=500 RUNS=1 PARTS="peak faults"
#
# The parts:
#   peak      the floor and then Perch, at each of SIZES; and all reflectors down
#   tenfold   the same at ten times the rate, at HOSTS, as are the next four
#   faults    the experiments that break something, and probes during moves
#   flood     a tenant that floods the API
#   rate      the highest rate held
#   soak      30 minutes of peak, once
#   peers     BIRD and FRR at each of SIZES, once
#   baseline  the commit BASELINE and this tree in turn, on one trace
#
# Results are added to OUT, so parts can be taken at different times. Run
# nothing else on the machine meanwhile.
set -euo pipefail
cd "$(dirname "$0")/.."

HOSTS=${HOSTS:-4000}
SIZES=${SIZES:-$((HOSTS / 16)) $((HOSTS / 4)) $HOSTS}
RUNS=${RUNS:-3}
PARTS=${PARTS:-peak tenfold faults flood rate soak peers ${BASELINE:+baseline}}
OUT=${OUT:-bench/results}
RATE=300

mkdir -p "$OUT"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
CGO_ENABLED=0 go build -o "$scratch/" ./bench/...
status=0

# fresh PREFIX prints PREFIX-N, for the first N that no earlier run has used.
fresh() {
	local n=1
	while compgen -G "$OUT/$1-$n.*" >/dev/null; do n=$((n + 1)); done
	echo "$OUT/$1-$n"
}

# measure STEM COMMAND... keeps a run's result, however bad, and goes on.
measure() {
	local stem=$1
	shift
	echo "== $stem" >&2
	"$@" --json >"$stem.json" || status=$?
	[ -s "$stem.json" ] || { mv "$stem.json" "$stem.failed" && echo "$stem could not run" >&2; }
}

# experiments NAME HOSTS LIST [FLOOR_RATE] runs the floor, if it is given a
# rate, and then the experiments on one lab.
experiments() {
	local stem
	stem=$(fresh "$1-$2")
	if [ $# -gt 3 ]; then
		"$scratch/floor" local -hosts "$2" -senders 4 -rate "$4" | tee "$stem.floor" >&2
	fi
	measure "$stem" bin/perch bench --hosts "$2" --rate $RATE --aged --experiment "$3"
}

# peer NAME HOSTS ROUTES runs a peer in a network namespace of its own.
peer() {
	local pin=() stem
	stem=$(fresh "$1-$2x$3")
	if [ "$(nproc)" -ge 16 ]; then pin=(taskset -c 8-15); fi
	unshare --net --map-root-user sh -c 'ip link set lo up && exec "$@"' sh \
		"${pin[@]}" "$scratch/peers" ${pin:+-peer-cpus 0-7} -peer "$1" -hosts "$2" -routes "$3" \
		-churn "$(($2 * $3 >= 4000 ? 20 : 2))s" | tee "$stem.peer" >&2 || status=1
}

peers() {
	PATH=$PATH:/usr/sbin:/usr/lib/frr
	if ! command -v bird >/dev/null || ! command -v bgpd >/dev/null || ! command -v ip >/dev/null; then
		echo "the peers need BIRD 2, FRR and ip; on Debian: apt-get install bird2 frr iproute2" >&2
		status=1
		return
	fi
	for name in bird frr; do
		for size in $SIZES; do peer $name "$size" 30; done
		# Neither loads 4,000 hosts with 30 routes each, so give them a table that they can.
		if [ "$HOSTS" -ge 4000 ]; then peer $name "$HOSTS" 1; fi
	done
}

baseline() {
	mkdir "$scratch/baseline"
	git archive "${BASELINE:?name the commit to compare with}" | tar -x -C "$scratch/baseline"
	make -C "$scratch/baseline" build >&2
	bin/perch bench --hosts "$HOSTS" --rate $RATE --aged --duration 30s --write-trace "$scratch/trace.jsonl"
	for _ in $(seq "$RUNS"); do
		measure "$(fresh "baseline-$HOSTS")" "$scratch/baseline/bin/perch" bench --trace "$scratch/trace.jsonl"
		measure "$(fresh "current-$HOSTS")" bin/perch bench --trace "$scratch/trace.jsonl"
	done
}

faults=moves,host-crash,follower-kill,leader-kill,leader-freeze,reflector-kill,reflector-freeze,reflector-restart,heal,cold-start
for part in $PARTS; do
	case $part in
	peak) for _ in $(seq "$RUNS"); do for size in $SIZES; do experiments peak "$size" peak,reflectors-down $RATE; done; done ;;
	tenfold) for _ in $(seq "$RUNS"); do experiments tenfold "$HOSTS" tenfold $((10 * RATE)); done ;;
	faults) for _ in $(seq "$RUNS"); do experiments faults "$HOSTS" $faults; done ;;
	flood) for _ in $(seq "$RUNS"); do experiments flood "$HOSTS" flood,flood-batch; done ;;
	rate) for _ in $(seq "$RUNS"); do experiments rate "$HOSTS" highest-rate; done ;;
	soak) experiments soak "$HOSTS" soak ;;
	peers) peers ;;
	baseline) baseline ;;
	*) echo "there is no part '$part'; see the top of $0" >&2 && exit 1 ;;
	esac
done

"$scratch/report" "$OUT"
cat "$OUT/README.md"
exit $status
