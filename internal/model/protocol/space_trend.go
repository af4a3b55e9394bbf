package protocol

// ComputeDaysUntilFull returns false if the cluster is not filling.
func (t *SpaceTrend) ComputeDaysUntilFull() (days float64, isFilling bool) {
	if t.GetBytesPerDay() < 1 {
		return 0, false
	}
	return float64(t.FreeBytes) / t.BytesPerDay, true
}
