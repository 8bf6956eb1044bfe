package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"allstop/internal/base/durablefile"
)

const requestBlockType = "CERTIFICATE REQUEST"

// CreateRequest stores a new private key at keyPath, and returns a PKCS #10 request for its certificate in PEM.
// If keyPath exists, the error matches fs.ErrExist.
func CreateRequest(keyPath string) ([]byte, error) {
	key, encodedKey, err := createKey()
	if err != nil {
		return nil, err
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	if err != nil {
		return nil, err
	}
	if err := writePrivateFile(keyPath, encodedKey, durablefile.CreateFile); err != nil {
		return nil, fmt.Errorf("write private key %s: %w", keyPath, err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: requestBlockType, Bytes: request}), nil
}

// AnswerRequest is IssueBundleFor the key of encodedRequest, so the result lacks a private key. Only holder determines the identity.
func (a *Authority) AnswerRequest(holder Identity, encodedRequest []byte, validity time.Duration) ([]byte, error) {
	content := findBlock(encodedRequest, requestBlockType)
	if content == nil {
		return nil, errors.New("the request has no PEM block of the type " + requestBlockType)
	}
	request, err := x509.ParseCertificateRequest(content)
	if err == nil {
		err = request.CheckSignature()
	}
	if err != nil {
		return nil, fmt.Errorf("the request is damaged: %w", err)
	}
	if key, isECDSA := request.PublicKey.(*ecdsa.PublicKey); !isECDSA || key.Curve != elliptic.P256() {
		return nil, errors.New("the key of the request is not of the type ECDSA P-256")
	}
	return a.issueCertificates(holder, request.PublicKey, validity)
}

// CompleteBundle returns the bundle of the key at keyPath and answer, the result of AnswerRequest.
func CompleteBundle(keyPath string, answer []byte) ([]byte, error) {
	key, err := readPrivateFile(keyPath)
	if err != nil {
		return nil, fmt.Errorf("read private key: %w", err)
	}
	bundle := slices.Concat(key, answer)
	if _, err := parseBundle(bundle); err != nil {
		return nil, fmt.Errorf("the certificate cannot be used with the key in %s: %w", keyPath, err)
	}
	return bundle, nil
}

// DescribeCertificates returns what the first certificate of a bundle or an answer states, without verifying it.
func DescribeCertificates(content []byte) (holder Identity, expiryTime time.Time, err error) {
	certificate, err := x509.ParseCertificate(findBlock(content, "CERTIFICATE"))
	if err != nil {
		return Identity{}, time.Time{}, err
	}
	holder, err = parseIdentity(certificate)
	return holder, certificate.NotAfter, err
}

// findBlock returns the content of the first PEM block of blockType, or nil.
func findBlock(content []byte, blockType string) []byte {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockType {
			return block.Bytes
		}
	}
	return nil
}
