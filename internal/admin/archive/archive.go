// Package archive is continuous backup. It writes full backups of a cluster and the change feed that follows them to an
// object store, and reads the cluster's state as of a time from there.
//
// Files are immutable, and their names say what they have, so the writer needs no other state and no key to decrypt.
// Files may overlap, which makes a repeated upload or a second writer harmless.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"filippo.io/age"

	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
)

// The directories of an archive. A full backup has the format of a backup file.
const (
	fullDirectory       = "full"
	changesDirectory    = "changes"
	recipientsDirectory = "recipients"
	checksumsDirectory  = "checksums" // see verification.go
	consumerDirectory   = "consumer"
	functionsDirectory  = "functions" // see version1.go
)

const (
	nameTimeLayout  = "20060102T150405.000000Z"
	formatSuffix    = "v2"
	version1Suffix  = "v1"
	encryptedSuffix = ".age"
)

// anyFormatPattern matches the names that any release gives its files.
var anyFormatPattern = regexp.MustCompile(`^w?[0-9a-v]{55}_.*_v[0-9]+(\.age)?$`)

// Archive is the continuous backup of one cluster.
type Archive struct {
	Store objectstore.Store
	// Recipients, unless it is empty, encrypts the files that are written. Identities decrypts those that are read.
	Recipients []age.Recipient
	Identities []age.Identity

	hasFormatGuard atomic.Bool
}

// cut is a cursor of the change feed. Unless its times are zero, it follows every commit that was acknowledged before
// startedAt, and none that began after finishedAt.
type cut struct {
	cursor                string
	startedAt, finishedAt time.Time
}

func (c cut) hasTimes() bool { return !c.finishedAt.IsZero() }

// compare orders cuts as they were taken. Only the clock orders those with one cursor.
func (c cut) compare(other cut) int {
	return cmp.Or(strings.Compare(c.cursor, other.cursor), c.finishedAt.Compare(other.finishedAt))
}

// file is the name of a file. A full backup has the state at its cut, and a file of changes the transactions between
// after and its cut. The times of a file of changes are those of a time marker, and --as-of selects by them. The times of
// the other files are on the writer's clock, which schedules full backups and their expiry.
type file struct {
	directory string
	cut
	after       string // or the hash of recipients, a checksum, the ID of the consumer, or see parseLastChange
	isVersion1  bool
	isEncrypted bool
}

func formatNameTime(t time.Time) string { return t.UTC().Format(nameTimeLayout) }

// getName sorts the files of a directory by their cuts.
func (f file) getName() string {
	suffix := formatSuffix
	if f.isVersion1 {
		suffix = version1Suffix
	}
	fields := []string{f.cursor, formatNameTime(f.startedAt), formatNameTime(f.finishedAt), cmp.Or(f.after, f.cursor), suffix}
	name := f.directory + "/" + strings.Join(fields, "_")
	if f.isEncrypted {
		name += encryptedSuffix
	}
	return name
}

func parseFile(directory, name string) (file, error) {
	f := file{directory: directory, isEncrypted: strings.HasSuffix(name, encryptedSuffix)}
	if fields := strings.Split(name, "_"); len(fields) == 5 {
		f.cursor, f.after, f.isVersion1 = fields[0], fields[3], strings.HasPrefix(fields[4], version1Suffix)
		f.startedAt, _ = time.Parse(nameTimeLayout, fields[1]) // an error changes getName
		f.finishedAt, _ = time.Parse(nameTimeLayout, fields[2])
	}
	if _, _, err := feedcursor.Parse(f.cursor); err != nil || f.getName() != directory+"/"+name {
		return f, fmt.Errorf("the archive has the file %s/%s, which has the format of a later release", directory, name)
	}
	return f, nil
}

func getClusterID(cursor string) uint64 {
	_, clusterID, _ := feedcursor.Parse(cursor) // parseFile or a server has checked it
	return clusterID
}

// listFiles returns the files of directory whose cuts are at or after cursor, which may be empty. It ignores the
// files of other programs, and fails for those of a later format.
func (a *Archive) listFiles(ctx context.Context, directory, cursor string) (files []file, _ error) {
	names, err := a.Store.List(ctx, directory, cursor)
	if err != nil {
		return nil, fmt.Errorf("list the archive: %w", err)
	}
	for _, name := range names {
		if f, err := parseFile(directory, name); err == nil {
			files = append(files, f)
		} else if anyFormatPattern.MatchString(name) && directory+"/"+name != formatGuardName {
			return nil, err
		}
	}
	return files, nil
}

// encrypt calls write with a writer that encrypts to output, if a has recipients.
func (a *Archive) encrypt(output io.Writer, write func(io.Writer) error) error {
	if len(a.Recipients) == 0 {
		return write(output)
	}
	encrypted, err := age.Encrypt(output, a.Recipients...)
	if err == nil {
		err = write(encrypted)
	}
	if err != nil {
		return err
	}
	return encrypted.Close()
}

// putBuffered stores a file that fits in memory.
func (a *Archive) putBuffered(ctx context.Context, f file, write func(io.Writer) error) error {
	if err := a.putFormatGuard(ctx, f); err != nil {
		return err
	}
	var content bytes.Buffer
	if err := a.encrypt(&content, write); err != nil {
		return err
	}
	f.isEncrypted = len(a.Recipients) > 0
	return a.Store.Put(ctx, f.getName(), &content)
}

// putEmpty stores a file whose name is all that matters.
func (a *Archive) putEmpty(ctx context.Context, f file) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	return a.putBuffered(ctx, f, func(io.Writer) error { return nil })
}

// putStreamed stores a full backup while write produces it, and then its checksum if it is encrypted.
func (a *Archive) putStreamed(ctx context.Context, f file, write func(io.Writer) error) error {
	if err := a.putFormatGuard(ctx, f); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	written, digest := make(chan error, 1), crc32.New(checksumTable)
	go func() {
		err := a.encrypt(io.MultiWriter(digest, writer), write)
		if written <- err; err != nil {
			err = errors.New(err.Error()) // a store would take io.ErrUnexpectedEOF for the end of the content
		}
		writer.CloseWithError(err)
	}()
	f.isEncrypted = len(a.Recipients) > 0
	err := a.putUnlessStalled(ctx, f.getName(), reader)
	reader.CloseWithError(err)
	if err = cmp.Or(<-written, err); err != nil || !f.isEncrypted {
		return err
	}
	return a.putEmpty(ctx, file{directory: checksumsDirectory, cut: f.cut, after: formatChecksum(digest)})
}

// readFile calls read with the decrypted content of f.
func (a *Archive) readFile(ctx context.Context, f file, read func(io.Reader) error) error {
	if f.isEncrypted && len(a.Identities) == 0 {
		return errors.New("the archive is encrypted; give the private key with --identity")
	}
	stored, err := a.Store.Open(ctx, f.getName())
	if err != nil {
		return err
	}
	defer stored.Close()
	var content io.Reader = stored
	if f.isEncrypted {
		content, err = age.Decrypt(stored, a.Identities...)
	}
	if err == nil {
		err = read(content)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.getName(), err)
	}
	return nil
}
