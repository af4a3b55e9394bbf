package content

// GetUploadedBytes returns the size of the blocks that the Writer has stored, including those before a rebase.
func (w *Writer) GetUploadedBytes() uint64 { return uint64(w.buffer.draft.uploadedBytes.Load()) }
