.PHONY: build clean

# Static binaries: they run on any Linux machine, and start faster.
build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

clean:
	rm -rf bin
