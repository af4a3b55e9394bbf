package mount

import (
	"cmp"
	"syscall"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/filename"
)

// The checks of this file anticipate the catalog's, which come too late for programs that ignore the result of close.
// They use the WriteAccess of the last lookup, and ask again only before they refuse, or near a quota.

// quotaRefreshMargin allows for what other machines have used since the last lookup.
const quotaRefreshMargin = 256 << 10

// checkGrant returns EACCES if the user may not write filePath, and updates access.
func (v *volume) checkGrant(filePath string, access *cowstore.WriteAccess) error {
	if !access.IsDenied {
		return nil
	}
	current, err := v.client.GetWriteAccess(v.ctx, filePath)
	if err != nil {
		return err
	}
	if *access = current; access.IsDenied {
		return syscall.EACCES
	}
	return nil
}

// checkQuota fails if a quota would refuse n at size. It requires n's mutex.
func (p *publisher) checkQuota(n *kernelInode, size int64) error {
	growth, access := size, &n.info.WriteAccess
	if n.reader != nil {
		growth -= n.reader.Size()
	}
	// A new file that was renamed onto another one frees an unknown size.
	isCharged := !n.save.IsUnlinked() && (n.reader != nil || n.info.Version == 0)
	committedGrowth := p.committedGrowth.Load()
	margin := quotaRefreshMargin + committedGrowth - n.committedGrowthAtQuotaCheck
	fitsQuota := !isCharged || !access.HasQuota || growth <= access.RemainingBytes-margin || size <= n.info.Size
	if fitsQuota && (access.UploadRefusal == "" || size == 0 || n.save.IsUnlinked()) {
		return nil
	}
	n.committedGrowthAtQuotaCheck = committedGrowth
	// After an error, access is unrestricted and the commit decides.
	*access, _ = p.client.GetWriteAccess(p.ctx, p.inodes.getFilePath(n))
	if access.UploadRefusal != "" {
		return errcode.QuotaExceeded.Errorf("%s", access.UploadRefusal)
	}
	if fitsQuota || !access.HasQuota || growth <= access.RemainingBytes {
		return nil
	}
	return errcode.QuotaExceeded.Errorf("%q would grow by %d bytes, and its quota leaves %d bytes",
		p.inodes.getPath(n), growth, access.RemainingBytes)
}

// keepRefusedDraft commits a draft that a quota has refused as a deleted entry. It requires n's mutex.
func (p *publisher) keepRefusedDraft(n *kernelInode) {
	parent, name := p.inodes.getLocation(n)
	d, logger := n.draft, p.logger.With("path", p.inodes.getPath(n))
	var result cowstore.CommitResult
	err := d.prepareFile()
	if err == nil {
		recoveryPath := p.inodes.getChildPath(parent, filename.FormatDiverted(name, string(save.LabelRecovery)))
		err = cmp.Or(d.file.SaveAs(recoveryPath, cowstore.WithMode(n.info.Mode), cowstore.WithOwnership(n.info.Ownership)),
			d.file.SaveAsDeleted(recoveryPath))
	}
	if err == nil {
		result, err = d.transaction.Commit(p.fileCtx)
	}
	if err != nil {
		logger.Error("the refused upload was not kept", "error", err)
		return
	}
	d.file.Committed().Close()
	logger.Warn("kept as a deleted file for `cowstore restore` once it fits the quota", "saved_as", result.Files[0].Path)
}
