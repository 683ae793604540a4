.PHONY: build demo test race lint fuzz planted bench clean

# Static binaries: they run on any Linux machine, and start faster.
build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

demo: build
	bin/perch demo

# Debian keeps nft where an ordinary user's PATH does not look.
export PATH := $(PATH):/usr/sbin:/sbin

# go test hides what it skips. So a test that this machine cannot run says why in this file, which is printed last.
test race: export SKIPPED_TESTS := $(CURDIR)/bin/skipped-tests
forget-skips = mkdir -p bin && rm -f "$$SKIPPED_TESTS"
report-skips = if [ -s "$$SKIPPED_TESTS" ]; then \
		echo; echo "What ran has passed, but $$(wc -l <"$$SKIPPED_TESTS") tests were SKIPPED:"; sort "$$SKIPPED_TESTS" | uniq -c; \
		echo 'To run the tests as root: sudo env "PATH=$$PATH" make $@. Or run .ci/run, which installs all that they need, and skips nothing.'; \
	else echo "All tests have passed, and none was skipped."; fi

# Several packages run real clusters with production timers. Two at a time
# leave each enough of a small machine. Their results are never cached, since
# go test cannot see that they depend on the programs that they build.
# Then a small fleet gets one fault of each kind, and is held to every promise.
test: build
	@$(forget-skips)
	go test -count=1 -p 2 -timeout 15m ./...
	bin/perch check --hosts 20 --rate 100
	@$(report-skips)

# The simulator runs each world in one goroutine, so the detector would only make it slow.
race:
	@$(forget-skips)
	go test -race -count=1 -p 2 -timeout 15m $$(go list ./... | grep -v /internal/sim$$)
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
	go test ./internal/planted -count=1 -v -parallel 2 -timeout 30m -hunt

# Every published figure, which takes hours. bench/run.sh says how to take only some.
bench: build
	bench/run.sh

clean:
	rm -rf bin
