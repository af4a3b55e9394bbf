package protocol

// MaxEditCount bounds FileInfo.EditCount.
const MaxEditCount = 18
