package firewall

import (
	"bytes"
	"encoding/binary"
	"testing"
)

// Release 87a1b11d uses package binary. This also fails if a Flow gains a field that AppendTo lacks.
func TestAFlowIsEncodedAsPackageBinaryWould(t *testing.T) {
	distinct := make([]byte, binary.Size(Flow{}))
	for i := range distinct {
		distinct[i] = byte(i + 1)
	}
	var flow Flow
	if _, err := binary.Decode(distinct, binary.BigEndian, &flow); err != nil {
		t.Fatal(err)
	}
	want, err := binary.Append(nil, binary.BigEndian, flow)
	if got := flow.AppendTo(nil); err != nil || len(got) != FlowSize || !bytes.Equal(got, want) {
		t.Fatalf("got %x, want %x (%v)", got, want, err)
	}
	if got := DecodeFlow((*[FlowSize]byte)(want)); got != flow {
		t.Errorf("got %+v, want %+v", got, flow)
	}
}
