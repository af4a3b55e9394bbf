package state

// A RowMeter sees each row that a table decodes, and its stored size. It returns false once the work must stop.
type RowMeter func(row any, size int) bool

// meterExhausted is the panic that ends the work of RunMetered.
type meterExhausted struct{}

// RunMetered runs work, which reads from reader, until meter stops it. work must
// hold no lock while it reads, and reader must not be the Tx of a logged command.
func RunMetered(reader Reader, meter RowMeter, work func()) {
	snapshot := reader.getView()
	snapshot.meter = meter
	defer func() {
		snapshot.meter = nil
		switch failure := recover().(type) {
		case nil, meterExhausted:
		default:
			panic(failure)
		}
	}()
	work()
}

// MarkCostlyRow records, in this process only, that the state has a row whose decoding takes long.
func (t *Tx) MarkCostlyRow() { t.hasCostlyRows.Store(true) }

// MayHaveCostlyRows is false once SearchCostlyRows has found none, until a logged command calls MarkCostlyRow or a
// snapshot is installed.
func (d *Database) MayHaveCostlyRows() bool {
	return d.machine.tx.hasCostlyRows.Load() || d.searchedInstallation.Load() != d.machine.installationCount.Load()+1
}

// SearchCostlyRows runs search on this replica's state, unless the result is known.
func (d *Database) SearchCostlyRows(search func(Reader) (isFound bool, err error)) error {
	if d.machine.tx.hasCostlyRows.Load() || !d.MayHaveCostlyRows() {
		return nil
	}
	installation := d.machine.installationCount.Load() + 1
	return d.ReadLocal(func(reader Reader) error {
		isFound, err := search(reader)
		if err == nil && !isFound {
			d.searchedInstallation.Store(installation)
		}
		return err
	})
}
