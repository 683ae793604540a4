package probe

import "testing"

func TestTheSearchFindsEveryLimit(t *testing.T) {
	for _, full := range []int{MinSize + 1, 1464, 8964} {
		for limit := MinSize; limit <= full; limit++ {
			if got := largest(MinSize, full, func(size int) bool { return size <= limit }); got != limit {
				t.Fatalf("of up to %d bytes, %d pass; found %d", full, limit, got)
			}
		}
		if got := largest(MinSize, full, func(int) bool { return false }); got != 0 {
			t.Errorf("nothing passes; found %d", got)
		}
	}
}
