package protocol

// MaxSerialChangeCount bounds the changes of a MergeRequest that has a SerialPatch.
const MaxSerialChangeCount = 16
