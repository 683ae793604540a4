package listen

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestASourceWaitsOnlyBehindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		done, _ := turns.Take(ctx, Source("[2001:db8::1]:1"))
		if _, err := turns.Take(ctx, Source("[2001:db8::2]:2")); err == nil {
			t.Error("one machine has two turns")
		}
		other, err := turns.Take(t.Context(), Source("192.0.2.1:1"))
		if err != nil {
			t.Fatalf("another machine got %v", err)
		}
		other()
		done()
		done()
		if len(turns.lines) != 0 {
			t.Errorf("%d lines are left", len(turns.lines))
		}
	})
}
