package buffer

// FileRange is a payload that stays in the kernel's page cache until it is sent.
type FileRange struct {
	// Descriptor is open until Release, which the owner calls once.
	Descriptor int
	Offset     int64
	Length     int
	Release    func()
}
