package load

import "math/rand/v2"

const zipfExponent = 1.1

// PickPopular returns an index below count with the Zipf distribution of file popularity. Index 0 is the most popular.
func (w *Worker) PickPopular(count int) int {
	return int(rand.NewZipf(w.Random, zipfExponent, 1, uint64(count-1)).Uint64())
}
