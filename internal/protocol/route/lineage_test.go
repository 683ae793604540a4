package route

import "testing"

// Seq 6 was written in term 3 and lost. The log that went back gave that seq to a change of term 2000.
func TestALostChangeDoesNotPassForOneOfALaterTerm(t *testing.T) {
	branches := Branches{}.Begin(Branch{ID: 1, Term: 2}).Begin(Branch{ID: 1, Term: 2000, After: 5})
	own := Lineage{Checkpoint: Checkpoint{Seq: 6, Branch: 1, Term: 2000}, Branches: branches}
	if !own.Contains(own.Checkpoint) || !own.Contains(Checkpoint{Seq: 5, Branch: 1, Term: 2}) {
		t.Error("the history lacks its own changes")
	}
	if own.Contains(Checkpoint{Seq: 6, Branch: 1, Term: 3}) {
		t.Error("the lost change passes for this history's")
	}
}

func TestAMergedEntryHasOnlyTheTermsFromItsFirstToItsLast(t *testing.T) {
	const first, elections = 10, keptTerms + 5
	var own Lineage
	for n := range elections {
		own.Branches = own.Branches.Begin(Branch{ID: 1, Term: uint64(first + n), After: own.Seq})
		own.Seq++
	}
	for n := range elections {
		held := Checkpoint{Seq: Seq(n + 1), Branch: 1, Term: uint64(first + n)}
		if !own.Contains(held) {
			t.Errorf("the history lacks its own %+v", held)
		}
	}
	for _, term := range []uint64{first - 1, own.Branches[0].Term + 1} {
		if own.Contains(Checkpoint{Seq: 1, Branch: 1, Term: term}) {
			t.Errorf("term %d passes for one of %+v", term, own.Branches[0])
		}
	}
}
