package mountcache_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsMutants = flag.Bool("mutants", false, "build each mutant of the protocol, and require that a test fails")

const (
	grantorFile = "network/cachelease/grantor.go"
	holderFile  = "network/cachelease/holder.go"
	hubFile     = "proxy/mountcache/hub.go"
	termFile    = "catalog/marks/term.go"
	copiesFile  = "catalog/namespace/directory_copies.go"
	guardFile   = "catalog/marks/guard.go"
	ownFile     = "client/dircache/own_commits.go"
	loadFile    = "client/dircache/load.go"
	cacheFile   = "client/dircache/cache.go"
)

// Each mutant removes one clause of the protocol, by replacing text in a file below internal/.
var mutants = []struct{ name, file, original, replacement string }{
	{"proxy-confirms-alone", hubFile, "return h.mounts.Invalidate(keys)", "h.mounts.Invalidate(keys); return nil"},
	{
		"renewal-joins-earlier-request", holderFile, "awaited := h.requestRenewal()\n",
		"awaited := h.sent; if awaited == nil { awaited = h.requestRenewal() }\n",
	},
	{"swap-ignores-mark", copiesFile, "keys = append(keys, protocol.NewLocationKey(directory))", ""},
	{
		"attributes-ignore-mark", copiesFile, "if change.Before.GetType() ==",
		"if change.Before.GetInode() == change.After.GetInode() { continue }; if change.Before.GetType() ==",
	},
	{
		"creation-ignores-mark", copiesFile, "if change.Before.GetType() ==",
		"if change.Before == nil || change.After.GetType() == directoryType { continue }; if change.Before.GetType() ==",
	},
	{"grant-ignores-mark", copiesFile, "[]uint64{s.userKey, ", "[]uint64{"},
	{"hidden-entry-is-absent", cacheFile, "entry == nil && hidesEntries", "entry == nil && hidesEntries && false"},
	{"copy-without-lease", holderFile, "s != nil && startTime < s.leaseEnd", "s != nil"},
	{"lapsed-grant-covers-call", holderFile, "awaited == nil || startTime >=", "" +
		"awaited != nil { sched.RunUnlocked(&h.mutex, func() { h.options.Scheduler.Wait(ctx, awaited.done, time.Second) });" +
		"return awaited.hasLease }; if awaited == nil || startTime >="},
	{"successor-does-not-wait", termFile, "t.earlierLeaseEnd = now + protocol.HonoredCacheLeaseDuration", ""},
	{"retry-stays-cleared", "catalog/marks/commands.go", "update.Term != currentTerm.Get(tx)", "false"},
	{
		"grant-without-barrier", "catalog/marks/service.go", "return state.Query(ctx,",
		"if true { return true, nil }; return state.Query(ctx,",
	},
	{
		"leader-forgets-closed-session", holderFile, "h.dropSession(h.session)",
		"if s := h.session; s != nil { h.sendRequest(s, protocol.CacheRenewal_CLOSE) }; h.dropSession(h.session)",
	},
	{"proxy-keeps-subscriptions", hubFile, "clear(h.subscriptions)", ""},
	{
		"proxy-forgets-closed-session", grantorFile, "if earlier := s.keys[key]",
		"if s.isClosed { continue }; if earlier := s.keys[key]",
	},
	{"proxy-keeps-copies", hubFile, "h.mounts.CloseSessions()", ""},
	{"mount-keeps-copies", cacheFile, "c.recency.Clear()", ""},
	{"earlier-invalidation-not-awaited", grantorFile, "awaited = append(awaited, earlier)", ""},
	{"confirmation-without-serial", grantorFile, "s.unconfirmed[0].lastSequence <= sequence", "sequence > 0"},
	{"lease-starts-at-grant", holderFile, "s.pollEnd = sendTime+", "s.pollEnd = h.options.Clock()+"},
	{"subscription-without-mark", termFile, "err = t.waitForUpdate(ctx, added)", "_ = added"},
	{"follower-lags", hubFile, " || current.startCount > startCount", ""},
	{"subscription-during-revocation", termFile, " || t.revocationCounts[key] > 0", ""},
	{"invalidated-listing-cached", loadFile, "!isValid(key) || ", ""},
	{"invalidated-subscription-kept", hubFile, "!exists && isValid(key)", "!exists"},
	{
		"streams-reordered", holderFile, "if grant.LastSequence > s.receivedSequence",
		"if kind != protocol.CacheRenewal_LEASE && grant.LastSequence > s.receivedSequence",
	},
	{"no-clock-margin", grantorFile, "arrivalTime+protocol.Honored", "arrivalTime+protocol."},
	{
		"renewal-extends-deadline", grantorFile, "return ctx.Err()",
		"for s, pending := range added { now = g.options.Scheduler.Now()\n" +
			"g.options.Scheduler.Wait(ctx, pending.confirmed, max(0, s.leaseEnd-now)) }; return ctx.Err()",
	},
	{"lapsed-lease-awaited", grantorFile, "deadline: s.leaseEnd,", "deadline: now + protocol.HonoredCacheLeaseDuration,"},
	{"owned-copy-answers-during-commit", loadFile, "c.commits.runningCount == 0", "true"},
	{"owned-load-overlaps-commit", loadFile, "c.commits.startedCount != commitCount", "false"},
	{"lost-update-ignored", ownFile, "c.replaceOwner()", ""},
	{"unknown-outcome-keeps-owner", ownFile, "c.options.Scheduler.Uint64()|1", "cmp.Or(c.commits.owner, 1)"},
	{"updates-applied-as-they-arrive", ownFile, "cmp.Compare(left.Revision, right.Revision)", "cmp.Compare(0, 0)"},
	{"any-owner-is-exempt", guardFile, "!slices.Contains([]uint64{0, owner}, findOwner(tx, directory))", "false"},
	{"leader-shares-owned-key", termFile, "current.owner != request.GetKeyOwner(key)", "current.owner == 1"},
	{"proxy-shares-owned-key", hubFile, " || protocol.IsOwnedKey(key) && current.owner != owner", ""},
	{"slow-mount-keeps-leases", grantorFile, " && !g.isSlow(s)", ""},
	{"busy-directory-is-marked", termFile, "min(2*last.duration, maxBusyPeriod)", "last.duration"},
	{"unmarked-keys-not-refused", guardFile, "return &state.DeclinedError", "" +
		"keys = slices.DeleteFunc(keys, func(key uint64) bool { return markIndex.Get(tx, key) == 0 })\n" +
		"return &state.DeclinedError"},
}

var failurePattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

// Without -mutants, this checks only that each mutant still applies.
func TestEachMutantFailsATest(t *testing.T) {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(root, "internal", mutant.file)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), mutant.original))
			if !*runsMutants {
				return
			}
			mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
			mutated := strings.Replace(string(source), mutant.original, mutant.replacement, 1)
			require.NoError(t, os.WriteFile(mutatedPath, []byte(mutated), 0o600))
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-skip", "Mutant",
				".", "../../internal/network/cachelease").CombinedOutput()
			failures := failurePattern.FindAllSubmatch(output, -1)
			require.NotEmpty(t, failures, "%s", output)
			for _, failure := range failures {
				t.Logf("fails %s", failure[1])
			}
		})
	}
}
