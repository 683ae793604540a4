package settings

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsWrittenBeforeTheCallReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		new(Log).loggerTo(&out).Info("last words")
		if !strings.Contains(out.String(), "last words") {
			t.Errorf("the log has %q", out.String())
		}
	})
}

func TestAStalledReaderHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 3000
		reader, writer := io.Pipe()
		logger := new(Log).loggerTo(writer)
		began := time.Now()
		for i := range lines {
			logger.Info(strings.Repeat("x", 1000), slog.Int("n", i))
		}
		if took := time.Since(began); took > logPatience {
			t.Errorf("logging took %v", took)
		}

		time.AfterFunc(time.Second, func() { writer.Close() })
		text, _ := io.ReadAll(reader)
		got := strings.Split(strings.TrimSpace(string(text)), "\n")
		kept, report := got[:len(got)-1], got[len(got)-1]
		for i, line := range kept {
			if !strings.HasSuffix(line, fmt.Sprintf(" n=%d", i)) {
				t.Fatalf("line %d ends in %q", i, line[len(line)-20:])
			}
		}
		if len(text) < maxLogBacklog || len(text) > maxLogBacklog+4096 || !strings.HasSuffix(report, fmt.Sprintf(" lines=%d", lines-len(kept))) {
			t.Errorf("%d lines in %d bytes were kept, and then came %q", len(kept), len(text), report)
		}
	})
}
