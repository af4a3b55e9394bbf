// Package testwait waits for a condition in a test. Unlike require.Eventually it evaluates the condition in the test's
// goroutine, so the condition may fail the test and use the test's variables.
package testwait

import (
	"testing"
	"time"
)

// Until evaluates condition after each interval, and fails the test if it is still false after timeout. The failure
// message includes the result of describe, which may be nil.
func Until(t testing.TB, timeout, interval time.Duration, condition func() bool, describe func() any) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			if describe != nil {
				t.Log(describe())
			}
			t.Fatalf("the condition is still false after timeout=%s", timeout)
		}
	}
}
