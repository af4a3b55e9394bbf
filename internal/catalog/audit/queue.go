package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	queueFormatVersion = 1
	saveTimeout        = 500 * time.Millisecond
)

// recordQueue has the records of the calls that this replica served without a leader. A failure of its file is
// only logged, because the backup of a replica with a full or failing disk must not be refused.
type recordQueue struct {
	path    string
	mutex   sync.Mutex
	pending protocol.AuditPage
	// saveMutex is held while the file is written, which a hung disk may never finish.
	saveMutex sync.Mutex
}

// openFile loads the records at path, and saves later ones there.
func (q *recordQueue) openFile(path string) {
	q.path = path
	content, err := os.ReadFile(path)
	if encoded, hasVersion := bytes.CutPrefix(content, []byte{queueFormatVersion}); hasVersion {
		err = proto.Unmarshal(encoded, &q.pending)
	} else if err == nil {
		err = fmt.Errorf("the file does not have format version %d", queueFormatVersion)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		q.pending.Reset()
		slog.Error("load queued audit records", "path", path, "error", err)
	}
}

// saveRecords waits for at most saveTimeout. The save continues after that.
func (q *recordQueue) saveRecords() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		q.saveMutex.Lock()
		defer q.saveMutex.Unlock()
		if err := atomicfile.Save(q.path, q.writeRecords); err != nil {
			slog.Error("save queued audit records", "path", q.path, "error", err)
		}
	}()
	select {
	case <-done:
	case <-time.After(saveTimeout):
	}
}

func (q *recordQueue) writeRecords(output io.Writer) error {
	page := &protocol.AuditPage{Records: q.listRecords()}
	content, err := proto.MarshalOptions{}.MarshalAppend([]byte{queueFormatVersion}, page)
	if err == nil {
		_, err = output.Write(content)
	}
	return err
}

func (q *recordQueue) addRecord(record *protocol.AuditRecord) {
	q.mutex.Lock()
	q.pending.Records = append(q.pending.Records, record)
	q.mutex.Unlock()
	q.saveRecords()
}

func (q *recordQueue) removeOldestRecord() {
	q.mutex.Lock()
	q.pending.Records = q.pending.Records[1:]
	q.mutex.Unlock()
	q.saveRecords()
}

func (q *recordQueue) listRecords() []*protocol.AuditRecord {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.pending.Records)
}
