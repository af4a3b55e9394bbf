package clustertest

import "crypto/rand"

// GenerateContent returns size random bytes.
func GenerateContent(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}
