.PHONY: build release release-test systemd-check previous other-kernel demo mobile-core test race lint fuzz planted slack slack-16 slack-8 outside bench clean

# Static binaries: they run on any Linux machine, and start faster.
build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

# The previous release, which the tests of upgrades start from. It is built from git's history, into bin/previous.
previous-release = 87a1b11d
previous: bin/previous/$(previous-release)
bin/previous/$(previous-release):
	@git cat-file -e '$(previous-release)^{commit}' || { echo "this checkout lacks the commit $(previous-release): run 'git fetch --unshallow', or use a whole clone"; exit 1; }
	source=$$(mktemp -d) && trap 'rm -rf "$$source"' EXIT && git archive $(previous-release) | tar -x -C "$$source" && \
		CGO_ENABLED=0 go -C "$$source" build -trimpath -buildvcs=false \
			-ldflags "-X $$(go list -m)/internal/node/settings.release=$(previous-release)" -o "$(CURDIR)/bin/previous/" ./cmd/perch ./cmd/perch-host
	touch $@

# Debian packages and tarballs for amd64 and arm64. The version is the commit's tag, or VERSION.
release:
	deploy/packages/release.sh bin/release

release-test: release
	deploy/packages/test.sh bin/release

# Older stock kernels, which tests boot in QEMU: Debian's present 6.12, and the oldest from 6.6 on that it still serves. They are only unpacked.
other-kernel: bin/other-kernel bin/oldest-kernel
bin/oldest-kernel:
	harness/traffic/testdata/fetch-kernel.sh --oldest $@
bin/other-kernel:
	harness/traffic/testdata/fetch-kernel.sh $@

demo: build
	bin/perch demo

# Debian keeps nft where an ordinary user's PATH does not look.
export PATH := $(PATH):/usr/sbin:/sbin

# A mobile core with real packets, as root. These tests are part of "make test". With CI set, one that lacks a program fails and names it.
mobile-core: build other-kernel
	@for test in TestAMobileCoreCarriesASubscriber TestAMobileCoreCarriesAnIPv6Subscriber TestAStockGuestBootsByDHCPAndMigratesDuringADownload; do \
		CI=1 TRAFFIC_TEST_BIN="$(CURDIR)/bin" go test -count=1 -v -run "^$$test\$$" ./harness/traffic || exit; \
	done

# go test hides what it skips. So a test that this machine cannot run says why in this file, which is printed last.
test race: export SKIPPED_TESTS := $(CURDIR)/bin/skipped-tests
# A test of a bug that is still open is expected to fail, and says how it did in this one.
test race: export KNOWN_BUGS := $(CURDIR)/bin/known-bugs
forget-skips = mkdir -p bin && rm -f "$$SKIPPED_TESTS" "$$KNOWN_BUGS"
report-known-bugs = if [ -s "$$KNOWN_BUGS" ]; then \
		echo; echo "These tests are EXPECTED TO FAIL. See docs/limits.md:"; sort -V "$$KNOWN_BUGS"; fi
report-skips = if [ -s "$$SKIPPED_TESTS" ]; then \
		echo; echo "What ran has passed, but $$(wc -l <"$$SKIPPED_TESTS") tests were SKIPPED:"; sort "$$SKIPPED_TESTS" | uniq -c; \
		echo 'To run the tests as root: sudo env "PATH=$$PATH" make $@. Or run .ci/run, which installs all that they need, and skips nothing.'; \
	else echo "All tests have passed, and none was skipped."; fi

# The simulator and the searches have no real timers, and use every core. So they run before
# the other tests, and not beside them. The code that they try starts no goroutine, so the
# race detector would only make them slow.
searches = ./harness/sim ./harness/explore ./internal/store/guard

# Linux holds its lock on all of the machine's devices for some 20 ms to delete one that has a program at tcx.
# These tests delete a thousand, which would hold up any lab beside them.
alone = ./internal/host/kernel

# Many of the other packages run real clusters with production timers. One runs for every 8 cores,
# from two to four at a time, the slowest first. Their results are never cached, since go test
# cannot see that they depend on the programs that they build.
slowest = ./deploy ./harness/traffic ./internal/store ./internal/control ./internal/reflector
others = $(slowest) $(filter-out $(searches) $(alone) $(slowest),$(patsubst $(shell go list -m)/%,./%,$(shell go list ./...)))
at-once = $(shell n=$$(($$(nproc) / 8)); echo $$((n < 2 ? 2 : n > 4 ? 4 : n)))

# At the end a small fleet gets one fault of each kind, and is held to every promise. Each part runs even if an earlier one fails.
test: build
	@$(forget-skips)
	status=0; \
		go test -count=1 -timeout 30m $(searches) || status=1; \
		go test -count=1 $(alone) || status=1; \
		go -C checks/audit test -count=1 || status=1; \
		go test -count=1 -p $(at-once) -timeout 15m $(others) || status=1; \
		bin/perch check --hosts 20 --rate 100 && exit $$status
	@$(report-known-bugs)
	@$(report-skips)

# These run no clusters, and with the race detector each computes for minutes. So they run beside the others.
computing = ./harness/check/judge ./internal/reflector/relay ./internal/control/intent ./internal/host/mirror ./internal/control/admission

# The scripts' labs run with the race detector too, and the demo's then needs more than 4 shared cores for its 300 changes a second.
scripts = ./internal/cli

race:
	@$(forget-skips)
	status=0; \
		go test -race -count=1 -p 1 $(alone) $(scripts) || status=1; \
		go test -race -count=1 -p 2 -timeout 15m $(computing) & beside=$$!; \
		go test -race -count=1 -p $(at-once) -timeout 15m $(filter-out $(computing) $(scripts),$(others)) || status=1; \
		wait $$beside && exit $$status
	@$(report-known-bugs)
	@$(report-skips)

lint:
	@unformatted=$$(gofmt -l .); [ -z "$$unformatted" ] || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet ./...
	go tool staticcheck ./...

# Every decoder, for FUZZTIME each. A failing input is saved in testdata, and is a test from then on.
FUZZTIME = 10s
fuzz:
	@grep -ro --include='*_test.go' '^func Fuzz[A-Za-z]*' . | while IFS=': ' read -r file _ name; do \
		echo "$$name"; go test "$$(dirname "$$file")" -run '^$$' -fuzz "^$$name\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 20x || exit; \
	done

# Shows that the checks can fail: plants one bug at a time, and expects each to be found.
planted:
	go test ./harness/planted -count=1 -v -parallel 2 -timeout 30m -hunt

# 4,000 hosts on too few cores. With 16, every promise must hold. With 8, deadlines may be missed,
# but a restart of all reflectors must settle, and no live host may be called down.
slack: slack-16 slack-8
SLACK_SCENARIOS = reflector-killed,reflector-frozen,reflector-handover,no-reflector-left,mass-heal,fleet-returns,power-loss
slack-16: build
	taskset -c 0-15 bin/perch check --hosts 4000 --parallel 1 --scenario $(SLACK_SCENARIOS)
slack-8: build
	taskset -c 0-7 bin/perch bench --hosts 4000 --aged --experiment reflectors-restart

# The check of every promise from outside, as root: see checks/README.md. The scripts run even if the audit fails.
# AUDIT has more arguments for the audit, such as --full or --seed 7.
outside: build
	checks/audit/run.sh bin/perch bin/outside $(AUDIT); audit=$$?; checks/run && exit $$audit

# The guides, word for word, on machines with a real systemd. It needs root, debootstrap and systemd-container.
systemd-check: release
	checks/packages/install.py
	checks/packages/upgrade.py

# Every published figure, which takes hours. bench/run.sh says how to take only some.
bench: build
	bench/run.sh

clean:
	rm -rf bin
