package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
)

// An encrypted file does not show its recipients. So a Writer records each change of them before it writes anything else,
// in the name of a file of recipientsDirectory. That has a hash, because a public key would let its reader forge files.

func (a *Archive) hashRecipients() string {
	var keys []string
	for _, recipient := range a.Recipients {
		keys = append(keys, fmt.Sprint(recipient))
	}
	slices.Sort(keys)
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, slices.Compact(keys))))
}

// recordRecipients returns the cut from which all files have the Writer's recipients. records lists recipientsDirectory.
func (w *Writer) recordRecipients(ctx context.Context, records []file) (cut, error) {
	hash := w.Archive.hashRecipients()
	if len(records) > 0 && records[len(records)-1].after == hash {
		return records[len(records)-1].cut, nil
	}
	current, err := w.takeCut(ctx)
	if err != nil {
		return current, err
	}
	return current, w.Archive.putEmpty(ctx, file{directory: recipientsDirectory, cut: current, after: hash})
}
