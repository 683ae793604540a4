package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
)

func TestOutputThatCannotBeWrittenIsAFailure(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer full.Close()
	cmd := new(cobra.Command)
	cmd.SetOut(full)
	if err := outputFlag(cmd).print(nil, func(w io.Writer) { fmt.Fprintln(w, "a secret") }); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v", err)
	}
}

func TestIfSeqZeroIsRefused(t *testing.T) {
	t.Setenv("PERCH_CONFIG", t.TempDir()+"/none")
	root := rootCommand()
	root.SetArgs([]string{"vm", "stop", "blue/web", "--if-seq", "0", "--server", "https://127.0.0.1:1", "--token", "secret"})
	if err := root.Execute(); err == nil || !strings.Contains(err.Error(), "no VM is at seq 0") {
		t.Errorf("got %v", err)
	}
}
