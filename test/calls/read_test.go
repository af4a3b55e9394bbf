package calls_test

import (
	"errors"
	"io"
	"io/fs"
	"iter"

	"github.com/timbrel-animation/cowstore"
)

var readCalls = []call{
	{"Stat", measureStat},
	{"StatVersion", func(f *fixture, path string) {
		version := f.openFile(path).Info().Version
		f.repeatCall(func() error { return getError(f.client.StatVersion(f.Context(), path, version)) })
	}},
	{"fs.Stat", func(f *fixture, path string) {
		f.repeatCall(func() error { return getError(fs.Stat(f.client.FS(f.Context()), path[1:])) })
	}},
	{"History", func(f *fixture, path string) {
		f.repeatCall(func() error { return consumeListing(f.client.History(f.Context(), path)) })
	}},
	{"Open", measureReader(func(*cowstore.Reader) error { return nil })},
	{"OpenVersion", func(f *fixture, path string) {
		version := f.openFile(path).Info().Version
		f.repeatCall(func() error { return closeFile(f.client.OpenVersion(f.Context(), path, version)) })
	}},
	{"FS.Open", func(f *fixture, path string) {
		f.repeatCall(func() error { return closeFile(f.client.FS(f.Context()).Open(path[1:])) })
	}},
	{"Open+ReadAt", measureReader(func(reader *cowstore.Reader) error {
		return getError(reader.ReadAt(make([]byte, smallSize), reader.Size()-smallSize))
	})},
	{"Open+Seek+Read", measureReader(func(reader *cowstore.Reader) error {
		return errors.Join(getError(reader.Seek(-smallSize, io.SeekEnd)), getError(reader.Read(make([]byte, smallSize))))
	})},
	{"Open+WriteRangeTo", measureReader(func(reader *cowstore.Reader) error {
		return getError(reader.WriteRangeTo(io.Discard, reader.Size()-smallSize, smallSize))
	})},
	{"Open+WriteTo", measureReader(func(reader *cowstore.Reader) error { return getError(reader.WriteTo(io.Discard)) })},
	{"Open+ListExtents", measureReader(func(reader *cowstore.Reader) error { return getError(reader.ListExtents()) })},
	{"Open+ReadDigest", measureReader(func(reader *cowstore.Reader) error { return getError(reader.ReadDigest(0)) })},
	{"Open+Diff", func(f *fixture, path string) {
		patchedPath := generatePath()
		f.commitPatchedClone(path, patchedPath)
		patched := f.openFile(patchedPath)
		measureReader(func(reader *cowstore.Reader) error { return getError(reader.Diff(patched)) })(f, path)
	}},
}

func measureStat(f *fixture, path string) {
	f.repeatCall(func() error { return getError(f.client.Stat(f.Context(), path)) })
}

// measureReader opens the file for each call, because a Reader keeps the block that it last read.
func measureReader(read func(*cowstore.Reader) error) func(*fixture, string) {
	return func(f *fixture, path string) {
		f.repeatCall(func() error {
			reader, err := f.client.Open(f.Context(), path)
			if err != nil {
				return err
			}
			return errors.Join(read(reader), reader.Close())
		})
	}
}

func closeFile(file io.Closer, err error) error {
	if err != nil {
		return err
	}
	return file.Close()
}

func consumeListing(listing iter.Seq2[cowstore.FileInfo, error]) error {
	for _, err := range listing {
		if err != nil {
			return err
		}
	}
	return nil
}
