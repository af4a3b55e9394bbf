package cowstore

import (
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// transactionPool implements content.TransactionPool. It changes nothing once Commit has begun.
type transactionPool struct{ owner *Transaction }

func (p transactionPool) AddTransaction() (upload *blockio.Upload, err error) {
	t := p.owner
	err = t.modify(func() error {
		id, err := t.lease.AddTransaction()
		upload, t.hasAdditionalUploads = t.upload.NewSibling(id), true
		return err
	})
	return upload, err
}

func (p transactionPool) AbandonTransaction(id block.TransactionID) {
	_ = p.owner.modify(func() error {
		p.owner.lease.AbandonTransaction(id)
		return nil
	})
}
