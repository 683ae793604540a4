package probe

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/netip"
	"testing"
)

var key = []byte("the cluster's key")

func TestRequestBytes(t *testing.T) {
	want, _ := hex.DecodeString("50525131" + "0102030405060708" + "0000012c" + "00000000000000000000ffff0a000007")
	mac := hmac.New(sha256.New, key)
	mac.Write(want)
	want = mac.Sum(want)[:48]

	request := Request{ID: 0x0102030405060708, Tenant: 300, Address: netip.MustParseAddr("10.0.0.7")}
	if got := request.Append(nil, NewSigner(key)); !bytes.Equal(got, want) {
		t.Errorf("got  %x\nwant %x", got, want)
	}
	if got, err := ParseRequest(want, NewSigner(key)); err != nil || got != request {
		t.Errorf("parsed %v, %v", got, err)
	}
	if _, err := ParseRequest(want, NewSigner([]byte("another"))); !errors.Is(err, ErrUnsigned) {
		t.Errorf("with the wrong key: %v", err)
	}
}

func TestReportBytes(t *testing.T) {
	want, _ := hex.DecodeString("50525031" + "0000000000000009" + "01" + "01" + "0000" + "00000007" + "00000387" + "0000012c" + "00000000000004d2")
	report := Report{ID: 9, Hop: 1, Result: Forwarded, Host: 7, Next: 903, Tenant: 300, Seq: 1234}
	if got := report.Append(nil); !bytes.Equal(got, want) {
		t.Errorf("got  %x\nwant %x", got, want)
	}
	if got, err := ParseReport(want); err != nil || got != report {
		t.Errorf("parsed %v, %v", got, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Request{ID: 1, Tenant: 2, Address: netip.IPv6Loopback()}.Append(nil, NewSigner(key)))
	f.Add(Request{ID: 1, Tenant: 2, Address: netip.IPv6Loopback(), Size: 1464, DontFragment: true}.Append(nil, NewSigner(key)))
	f.Add(Report{ID: 1}.Append(nil))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if r, err := ParseRequest(datagram, NewSigner(key)); err == nil && !bytes.Equal(r.Append(nil, NewSigner(key)), datagram) {
			t.Errorf("%x is not what %v signs", datagram, r)
		}
		if r, err := ParseReport(datagram); err == nil && r.Result.String() == "" {
			t.Errorf("result %d has no name", r.Result)
		}
	})
}
