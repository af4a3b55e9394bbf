// Package gcpb holds the garbage collector's catalog rows, log commands and shard result messages.
package gcpb
