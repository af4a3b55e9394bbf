package config

import (
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// backupKeyPurpose is part of the format of a backup's encrypted copy.
const backupKeyPurpose = "cowstore encrypted backup 1\n"

// Signer has the keys with which a catalog replica signs certificates and encrypts the copies of its backups. It has
// either CAKey or the other fields, and none in an insecure cluster.
type Signer struct {
	// CAKey is for a cluster that may be below feature level 3.
	CAKey             string `toml:"ca_key,omitempty" json:"-"`
	IssuerCertificate string `toml:"issuer_certificate,omitempty"`
	IssuerKey         string `toml:"issuer_key,omitempty" json:"-"`
	BackupKey         Secret `toml:"backup_key,omitempty" json:"-"`
}

// NewSigner returns a Signer without the key of authority.
func NewSigner(authority auth.KeyPair, replicaName string) (Signer, error) {
	issuer, err := auth.NewIssuer(authority, replicaName)
	if err != nil {
		return Signer{}, err
	}
	backupKey, err := authority.DeriveSecret(backupKeyPurpose)
	return Signer{IssuerCertificate: issuer.Certificate, IssuerKey: issuer.Key, BackupKey: backupKey}, err
}

// GetIssuer returns the key pair that signs certificates.
func (c Catalog) GetIssuer() auth.KeyPair {
	if c.IssuerKey != "" {
		return auth.KeyPair{Certificate: c.IssuerCertificate, Key: c.IssuerKey}
	}
	return auth.KeyPair{Certificate: c.CA, Key: c.CAKey}
}

// GetBackupKey returns the same key for every replica of a cluster.
func (c Catalog) GetBackupKey() ([]byte, error) {
	if len(c.BackupKey) > 0 {
		return c.BackupKey, nil
	}
	return auth.KeyPair{Certificate: c.CA, Key: c.CAKey}.DeriveSecret(backupKeyPurpose)
}

// replaceCAKey gives the document of a catalog replica that has the CA key the fields of NewSigner instead.
func replaceCAKey(document map[string]any, credentials Credentials) error {
	caKey, _ := document["ca_key"].(string)
	if caKey == "" {
		return nil
	}
	signer, err := NewSigner(auth.KeyPair{Certificate: credentials.CA, Key: caKey}, credentials.Name)
	delete(document, "ca_key")
	document["issuer_certificate"], document["issuer_key"] = signer.IssuerCertificate, signer.IssuerKey
	document["backup_key"] = signer.BackupKey
	return err
}
