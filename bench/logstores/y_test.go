package x

import (
	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"
	"os"
	"testing"
)

func TestWALAfterTruncation(t *testing.T) {
	dir := t.TempDir()
	w, err := wal.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	for i := uint64(1); i <= 5; i++ {
		w.StoreLog(&raft.Log{Index: i, Term: 1, Data: []byte("x")})
	}
	w.DeleteRange(4, 5)
	w.StoreLog(&raft.Log{Index: 4, Term: 2, Data: []byte("y")})
	w.Close()
	again := t.TempDir()
	os.CopyFS(again, os.DirFS(dir))
	w, err = wal.Open(again)
	if err != nil {
		t.Fatal("open: ", err)
	}
	var l raft.Log
	if err := w.GetLog(2, &l); err != nil {
		t.Fatal("entry 2: ", err)
	}
}
