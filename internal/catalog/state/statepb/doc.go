// Package statepb has the messages with which package state stages a large command.
package statepb
