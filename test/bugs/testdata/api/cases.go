// Command api-cases runs one case against the cluster of COWSTORE_CONFIG. Usage: api-cases CASE IS_CONTROL.
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore"
)

var (
	ctx       = context.Background()
	isControl bool
)

func main() {
	isControl = os.Args[2] == "true"
	map[string]func(){
		"forced-clones": runForcedClones,
		"save-as": runSaveAs, "rename-conflict": runRenameConflict, "restore-pause": runRestorePause,
	}[os.Args[1]]()
}

func checkSetup(err error) {
	if err != nil {
		fmt.Println("SETUP ERROR:", err)
		os.Exit(2)
	}
}

func requireValue[T any](value T, err error) T { checkSetup(err); return value }

func reportResult(isBug bool, format string, arguments ...any) {
	if isBug {
		fmt.Printf("BUG: "+format+"\n", arguments...)
		os.Exit(1)
	}
	fmt.Printf("PASS: "+format+"\n", arguments...)
	os.Exit(0)
}

func dialClient() *cowstore.Client {
	return requireValue(cowstore.Dial(ctx, requireValue(cowstore.LoadConfig(""))))
}

func createFiles(client *cowstore.Client, size int64, paths ...string) []cowstore.FileInfo {
	transaction := requireValue(client.Begin(ctx))
	for _, path := range paths {
		file := requireValue(transaction.Create(ctx, path, cowstore.WithMode(0o700), cowstore.WithExtendedAttribute("user.a", []byte("1"))))
		requireValue(file.Write([]byte("x")))
		checkSetup(file.Truncate(size))
	}
	return requireValue(transaction.Commit(ctx)).Files
}

// commitOrReport reports a bug if the commit has not ended after 30 s.
func commitOrReport(transaction *cowstore.Transaction, otherCount *atomic.Int64) {
	limited, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	start, initialCount := time.Now(), otherCount.Load()
	_, err := transaction.Commit(limited)
	summary := fmt.Sprintf("Commit returned %v after %s, beside %d other commits", err, time.Since(start).Round(time.Millisecond), otherCount.Load()-initialCount)
	if err != nil && time.Since(start) > 29*time.Second {
		reportResult(true, "%s", summary)
	}
	checkSetup(err)
	fmt.Println(summary)
}

func runForcedClones() {
	const fileCount = 3000
	client := dialClient()
	paths := []string{"/source"}
	for index := range fileCount {
		paths = append(paths, fmt.Sprintf("/staging/%d", index))
	}
	createFiles(client, 1, paths...)
	transaction := requireValue(client.Begin(ctx))
	checkSetup(transaction.Rename("/staging", "/shot"))
	if isControl {
		requireValue(transaction.Commit(ctx))
		transaction = requireValue(client.Begin(ctx))
	}
	for index := range fileCount {
		requireValue(transaction.Clone(ctx, "/source", fmt.Sprintf("/shot/%d", index), cowstore.Force()))
	}
	commitOrReport(transaction, &atomic.Int64{})
	reportResult(false, "%d forced clones committed", fileCount)
}

func runSaveAs() {
	client := dialClient()
	createFiles(client, 1, "/source", "/taken")
	transaction := requireValue(client.Begin(ctx))
	file := requireValue(transaction.Clone(ctx, "/source", "/taken"))
	if _, err := transaction.Commit(ctx); !errors.Is(err, cowstore.ErrConflict) {
		checkSetup(fmt.Errorf("Commit returned %v, expected ErrConflict", err))
	}
	precondition := cowstore.Force()
	if isControl {
		precondition = cowstore.IfAbsent()
	}
	checkSetup(file.SaveAs("/copy", precondition))
	requireValue(transaction.Commit(ctx))
	info := requireValue(client.Stat(ctx, "/copy"))
	reportResult(info.Mode.Perm() != 0o700 || len(info.ExtendedAttributes) != 1,
		"the clone has mode=%o and %d extended attributes, expected 700 and 1", info.Mode.Perm(), len(info.ExtendedAttributes))
}

func runRenameConflict() {
	client := dialClient()
	files := createFiles(client, 1, "/staging/f", "/taken")
	transaction := requireValue(client.Begin(ctx))
	checkSetup(transaction.Rename("/staging", "/shot"))
	if isControl {
		requireValue(transaction.Commit(ctx))
		transaction = requireValue(client.Begin(ctx))
	}
	checkSetup(transaction.Rename("/shot/f", "/taken", cowstore.SourceVersion(files[0].Version)))
	_, err := transaction.Commit(ctx)
	conflict, isConflict := errors.AsType[*cowstore.ConflictError](err)
	if !isConflict {
		checkSetup(fmt.Errorf("Commit returned %v, expected ErrConflict", err))
	}
	reportResult(conflict.Path != "/taken" || !errors.Is(err, fs.ErrExist), "Path=%q hasCurrent=%t matchesErrExist=%t: %v",
		conflict.Path, conflict.Current != nil, errors.Is(err, fs.ErrExist), err)
}

// runRestorePause creates the local file "removed" after the first removal, and continues once "resume" exists.
func runRestorePause() {
	client := dialClient()
	createFiles(client, 1, "/d/kept", "/d/obsolete")
	requireValue(client.Update(ctx, func(t *cowstore.Transaction) error { return t.Remove("/d/obsolete") }))
	start := time.Now()
	checkSetup(os.WriteFile("removed", nil, 0o600))
	for _, err := os.Stat("resume"); err != nil && time.Since(start) < 2*time.Minute; _, err = os.Stat("resume") {
		time.Sleep(100 * time.Millisecond)
	}
	pause := time.Since(start).Round(time.Second)
	requireValue(client.Update(ctx, func(t *cowstore.Transaction) error { return t.Remove("/d", cowstore.Recursive()) }))
	result := requireValue(client.Update(ctx, func(t *cowstore.Transaction) error { return t.Restore("/d", cowstore.Recursive()) }))
	_, err := client.Stat(ctx, "/d/obsolete")
	reportResult(err == nil, "Stat of a file removed %s before its directory returns error=%v after Restore; OmittedDeletionCount=%d",
		pause, err, result.OmittedDeletionCount)
}
