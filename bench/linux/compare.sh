#!/usr/bin/env bash
# Measures the data plane in turn with that of 9c4be32, which forwarded by the host's routes.
# Run it as root on an idle machine that has iperf3. It takes about four minutes.
#
# usage: compare.sh [CHECKOUT-OF-9c4be32]    by default, that commit comes from git
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
old=$work/old
mkdir "$old"
[ $# = 0 ] || cp -r "$1"/. "$old"
cd "$(dirname "$0")/../.."
[ $# != 0 ] || git archive 9c4be32 | tar -x -C "$old"

mkdir "$old/bench/linux/tables"
sed -E 's#internal/(host|protocol)/#internal/#' bench/linux/tables/main.go >"$old/bench/linux/tables/main.go"
export CGO_ENABLED=0 GOFLAGS=-buildvcs=false
go -C "$old" build -o "$work/previous/" ./cmd/perch ./cmd/perch-host ./bench/linux/tables
go build -o "$work/Perch/" ./cmd/... ./bench/linux/...

for _ in $(seq "${RUNS:-3}"); do
	for release in previous Perch; do
		printf '%-9s' $release
		"$work/$release/tables"
	done
done
"$work/Perch/linux" -bin "$work/Perch" -previous "$work/previous" throughput
