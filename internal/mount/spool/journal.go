package spool

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/mount/byterange"
)

// journalHeader says where a spool's content belongs, and which version it changes.
type journalHeader struct {
	ClusterID string            `json:"cluster_id"`
	Path      string            `json:"path"`
	Mode      os.FileMode       `json:"mode"`
	Base      cowstore.FileInfo `json:"base"`
	cowstore.Ownership
}

// journalRecord is one line of a spool's journal.
type journalRecord struct {
	Header   *journalHeader  `json:"header,omitempty"`
	BaseSize *int64          `json:"base_size,omitempty"`
	Write    *cowstore.Range `json:"write,omitempty"`
	// DataPath is where the data file has moved, as part of a local copy.
	DataPath string `json:"data_path,omitempty"`
}

func (s *Spool) addRecord(record journalRecord) error {
	return json.NewEncoder(s.journal).Encode(record)
}

// spoolContent describes size bytes. Those below baseSize that are not in ranges are the base's, and the others are in
// the file at dataPath.
type spoolContent struct {
	journalHeader
	baseSize, size int64
	ranges         []cowstore.Range
	dataPath       string
}

// readJournal stops at a record that a crash has damaged. It fails with os.ErrNotExist if the data file is absent.
func readJournal(journal *os.File) (*spoolContent, error) {
	content := &spoolContent{dataPath: getDataPath(journal)}
	for decoder := json.NewDecoder(io.NewSectionReader(journal, 0, math.MaxInt64)); ; {
		record := journalRecord{Header: &content.journalHeader, BaseSize: &content.baseSize}
		if err := decoder.Decode(&record); err != nil {
			if _, isReadError := errors.AsType[*os.PathError](err); isReadError {
				return nil, err
			}
			break
		}
		content.dataPath = cmp.Or(record.DataPath, content.dataPath)
		if record.Write != nil {
			content.ranges = byterange.Append(content.ranges, *record.Write)
		}
	}
	data, err := os.Stat(content.dataPath)
	if err != nil {
		return nil, err
	}
	content.size = max(content.baseSize, data.Size())
	return content, nil
}
