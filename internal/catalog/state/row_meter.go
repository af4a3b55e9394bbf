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
