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

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const queueFormatVersion = 1

// recordQueue has the records of the calls that this replica served without a leader. A failure of its file is
// only logged, because the backup of a replica with a full or failing disk must not be refused.
type recordQueue struct {
	path    string
	mutex   sync.Mutex
	pending protocol.AuditPage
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

// setRecords requires mutex.
func (q *recordQueue) setRecords(records []*protocol.AuditRecord) {
	q.pending.Records = records
	err := atomicfile.Save(q.path, func(output io.Writer) error {
		content, err := proto.MarshalOptions{}.MarshalAppend([]byte{queueFormatVersion}, &q.pending)
		if err == nil {
			_, err = output.Write(content)
		}
		return err
	})
	if err != nil {
		slog.Error("save queued audit records", "path", q.path, "error", err)
	}
}

func (q *recordQueue) addRecord(record *protocol.AuditRecord) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.setRecords(append(q.pending.Records, record))
}

func (q *recordQueue) removeOldestRecord() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.setRecords(q.pending.Records[1:])
}

func (q *recordQueue) listRecords() []*protocol.AuditRecord {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.pending.Records)
}
