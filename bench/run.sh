#!/bin/bash
# Takes the figures that docs/ publishes, and makes their table and plots.
#
#   make bench                                     everything, three times
#   make bench HOSTS=500 RUNS=1 PARTS=table
#
# The parts:
#   table     the floor at both rates, then every experiment but the soak, at HOSTS
#   growth    the floor, the peak, and all reflectors down, at the smaller SIZES
#   soak      30 minutes of peak, once
#   peers     BIRD and FRR at each of SIZES, once
#   linux     the Linux data plane: moves, throughput, and one real agent among HOSTS
#   baseline  the commit BASELINE and this tree in turn, on one trace
#
# Results are added to OUT, so parts can be taken at different times. Run
# nothing else on the machine meanwhile.
set -euo pipefail
cd "$(dirname "$0")/.."

HOSTS=${HOSTS:-4000}
SIZES=${SIZES:-$((HOSTS / 16)) $((HOSTS / 4)) $HOSTS}
RUNS=${RUNS:-3}
PARTS=${PARTS:-table growth soak peers linux ${BASELINE:+baseline}}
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

# floor FILE HOSTS RATE TICKS runs the floor for the experiment that FILE names.
floor() {
	"$scratch/floor" local -hosts "$2" -senders 4 -rate "$3" -ticks "$4" -for 5s | tee "$1.floor" >&2
}

table() {
	local stem ticks=25ms,20ms,10ms
	if [ "$HOSTS" -lt 2000 ]; then ticks=20ms,10ms,0s; fi
	stem=$(fresh "table-$HOSTS")
	floor "$stem.tenfold" "$HOSTS" $((10 * RATE)) $ticks
	floor "$stem.peak" "$HOSTS" $RATE $ticks
	measure "$stem" bin/perch bench --hosts "$HOSTS" --rate $RATE --aged --experiment all
}

growth() {
	local stem
	for size in $SIZES; do
		if [ "$size" = "$HOSTS" ]; then continue; fi
		stem=$(fresh "growth-$size")
		floor "$stem.peak" "$size" $RATE 10ms,0s
		measure "$stem" bin/perch bench --hosts "$size" --rate $RATE --aged --experiment peak,reflectors-down
	done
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

linux() {
	local experiment file
	file=$(fresh "linux-$HOSTS").txt
	for experiment in moves "-away 200ms moves" throughput "-hosts $HOSTS -rate $RATE scale"; do
		"$scratch/linux" $experiment | tee -a "$file" >&2 || status=1
	done
}

baseline() {
	mkdir "$scratch/baseline"
	git archive "${BASELINE:?name the commit to compare with}" | tar -x -C "$scratch/baseline"
	make -C "$scratch/baseline" build >&2
	# The table is fresh, since the first baseline does not survive being aged.
	bin/perch bench --hosts "$HOSTS" --rate $RATE --duration 20s --write-trace "$scratch/trace.jsonl"
	for _ in $(seq "$RUNS"); do
		measure "$(fresh "baseline-$HOSTS")" "$scratch/baseline/bin/perch" bench --trace "$scratch/trace.jsonl"
		measure "$(fresh "current-$HOSTS")" bin/perch bench --trace "$scratch/trace.jsonl"
	done
}

for part in $PARTS; do
	case $part in
	table | growth | linux) for _ in $(seq "$RUNS"); do $part; done ;;
	soak) measure "$(fresh "soak-$HOSTS")" bin/perch bench --hosts "$HOSTS" --rate $RATE --aged --experiment soak ;;
	peers | baseline) $part ;;
	*) echo "there is no part '$part'; see the top of $0" >&2 && exit 1 ;;
	esac
done

"$scratch/report" "$OUT"
cat "$OUT/README.md"
exit $status
