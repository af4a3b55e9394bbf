package load

// Details are the optional parts of a Report. Unlike its percentiles, those of many processes can be merged.
type Details struct {
	Timeline Timeline `json:"timeline,omitempty"`
	// UpdateMeans derives ReorderSeconds from Timeline, and Means from Breakdown.
	ReorderSeconds map[string]int64 `json:"reorder_s,omitempty"`
	Means          map[string]Means `json:"breakdown,omitempty"`
	Breakdown      Breakdown        `json:"breakdown_totals,omitempty"`
}

// NewDetails returns Details that collect the selected parts.
func NewDetails(hasTimeline, hasBreakdown bool) (details Details) {
	if hasTimeline {
		details.Timeline = Timeline{}
	}
	if hasBreakdown {
		details.Breakdown = Breakdown{}
	}
	return details
}

// AddOperation adds operation to the parts that d collects.
func (d *Details) AddOperation(operation LoggedOperation) {
	if d.Timeline != nil {
		d.Timeline.AddOperation(operation)
	}
	if d.Breakdown != nil {
		d.Breakdown.AddOperation(operation)
	}
}

// UpdateMeans follows the last addition.
func (d *Details) UpdateMeans() {
	d.Means, d.ReorderSeconds = d.Breakdown.ComputeMeans(), d.Timeline.ComputeReorderSeconds()
}
