//go:build !linux

package consensus

// readFileID returns nil, so a copied file is not detected.
func readFileID(string) []byte { return nil }
