package archive

import (
	"testing"

	"filippo.io/age"
)

func TestFullBackupForNewRecipientsStaysDueAcrossRestarts(t *testing.T) {
	w := newDirectoryWriter(t)
	expectStart := func(identity *age.X25519Identity, isFullDue bool) {
		t.Helper()
		w.Archive.Recipients = []age.Recipient{identity.Recipient()}
		if lastFull, err := w.start(t.Context()); err != nil || (lastFull.cursor == "") != isFullDue {
			t.Fatalf("got %v and the full backup %q, expected that another is due: %t", err, lastFull.cursor, isFullDue)
		}
	}
	oldIdentity, err := age.GenerateX25519Identity()
	requireNoError(t, err)
	newIdentity, err := age.GenerateX25519Identity()
	requireNoError(t, err)
	expectStart(oldIdentity, true)
	writeFullBackup(t, w)
	expectStart(oldIdentity, false)
	expectStart(newIdentity, true)
	expectStart(newIdentity, true)
	expectStart(oldIdentity, true) // it cannot read the changes that the last two runs may have written
	writeFullBackup(t, w)
	expectStart(oldIdentity, false)
}
