package witness

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"os"
	"slices"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// A witness also tells a restore which tokens were revoked since its backup. Every note has the
// tokens' revision, which is kept with the mark. The list of that revision has a file of its own.
// If that cannot be written, notes go on, and a restore sees that the list is out of date.

const (
	listFile                = "tokens.json"
	listPurpose pki.Purpose = "list of tokens"
	// maxListed keeps a list within [link.MaxReplyToStranger], at nine bytes for each.
	maxListed = 400_000
)

// A TokenList has the tokens that were not revoked, at some time while a revision was the latest.
type TokenList struct {
	Revision  uint64
	Digests   []uint64 // sorted; see [Digester]
	Signature []byte
}

// Digester returns what turns a token's identity into its entry in a list. That takes
// the CA's key, so a list tells a thief nothing, even of a secret that could be guessed.
func Digester(authority *pki.Authority) func(identity string) uint64 {
	mac := hmac.New(sha256.New, authority.KeyPEM())
	return func(identity string) uint64 {
		mac.Reset()
		mac.Write([]byte(identity))
		return binary.BigEndian.Uint64(mac.Sum(nil))
	}
}

// ListTokens returns a signed list, or nil if there are too many.
func ListTokens(authority *pki.Authority, revision uint64, identities []string) *TokenList {
	if len(identities) > maxListed {
		return nil
	}
	list, digest := &TokenList{Revision: revision}, Digester(authority)
	for _, identity := range identities {
		list.Digests = append(list.Digests, digest(identity))
	}
	slices.Sort(list.Digests)
	list.Signature = authority.SignStatement(listPurpose, list.statement())
	return list
}

// Verify returns an error unless a control server made the list.
func (l TokenList) Verify(self *pki.Credentials) error {
	return self.VerifyStatement(listPurpose, l.statement(), l.Signature)
}

// Has reports whether a digest is listed.
func (l TokenList) Has(digest uint64) bool {
	_, found := slices.BinarySearch(l.Digests, digest)
	return found
}

func (l TokenList) statement() []byte {
	statement := binary.BigEndian.AppendUint64(nil, l.Revision)
	for _, digest := range l.Digests {
		statement = binary.BigEndian.AppendUint64(statement, digest)
	}
	return statement
}

// A Testimony is what a witness tells a restore.
type Testimony struct {
	guard.Memory
	Revision uint64      // the highest that it has noted
	Edition  uint64      // likewise
	List     TokenList   // may be older, or empty
	Restored Restoration // of its roster
	// Restarted says that the witness has taken no note since it started. Its record may then be that of a snapshot.
	Restarted bool
	Held      Held // only the checkpoints that are past Edition
}

// Held has the checkpoints that a reflector and its hosts hold. A reflector cannot check their proofs.
type Held struct {
	Checkpoints []route.Checkpoint
	// Listening says that the reflector has just started, so not all hosts have had time to dial it.
	Listening bool
}

// AskTestimony is for a control server that is not in the witness's roster.
func AskTestimony(ctx context.Context, from session.Dialer, to roster.Member) (Testimony, error) {
	return link.AskAsStranger[Testimony](ctx, from, to, pki.Reflector, Protocol, "Testify", true)
}

// ForStrangers is for [link.Serve].
func (w *witness) ForStrangers() any { return testifier{w} }

type testifier struct{ w *witness }

// Testify answers [AskTestimony].
func (s testifier) Testify(_ bool, t *Testimony) error {
	w := s.w
	var held Held
	if w.reflector.Held != nil {
		held = w.reflector.Held()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	held.Checkpoints = slices.DeleteFunc(held.Checkpoints, func(c route.Checkpoint) bool { return c.Edition() <= w.record.Edition })
	*t = Testimony{Memory: w.record.Memory, Revision: w.record.Revision, Edition: w.record.Edition, List: w.list, Restarted: w.unsure, Held: held}
	if w.rosters != nil {
		r, _ := w.rosters.Roster()
		t.Restored = RestoredAs(r)
	}
	return nil
}

// readList takes a file that cannot be read for none. The next refill brings another.
func (w *witness) readList() {
	if text, err := os.ReadFile(w.listPath); err != nil || json.Unmarshal(text, &w.list) != nil {
		w.list = TokenList{}
	}
}

// keepList takes a second list of one revision only with a refill, in case the first was damaged.
func (w *witness) keepList(list *TokenList, refill bool) {
	if list == nil || list.Revision < w.record.Revision {
		return
	}
	if list.Revision == w.list.Revision && (!refill || slices.Equal(list.Digests, w.list.Digests)) {
		return
	}
	w.list = *list
	text, _ := json.Marshal(list) // it has only numbers and bytes
	if err := node.WriteFile(w.listPath, text); err != nil {
		w.logger.Warn("the witness cannot save the list of tokens, so a restore may have to revoke them all", "err", err)
	}
}
