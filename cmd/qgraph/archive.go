package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/admin/archive"
	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
)

const archiveHelp = "ARCHIVE is a directory, or s3://BUCKET/PREFIX with the optional parameters endpoint and\n" +
	"region. S3 takes its credentials from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, the shared credentials file or an IAM role."

// continuousFlags are those of `backup --continuous`.
type continuousFlags struct {
	isEnabled     bool
	recipientKeys []string
	writer        archive.Writer
}

func addContinuousFlags(command *cobra.Command) *continuousFlags {
	c, flags := &continuousFlags{}, command.Flags()
	flags.BoolVar(&c.isEnabled, "continuous", false, "keep the archive that the argument names up to date, until interrupted")
	flags.StringArrayVar(&c.recipientKeys, "encrypt-to", nil, "encrypt the archive to this public `KEY` from age-keygen; repeat it for several")
	flags.DurationVar(&c.writer.FullInterval, "full-interval", archive.DefaultFullInterval, "time between the archive's full backups")
	flags.DurationVar(&c.writer.Retention, "keep", archive.DefaultRetention, "how far back the archive can restore; older files are deleted; 0 keeps all")
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		switch {
		case !c.isEnabled && objectstore.IsURL(arguments[0]):
			return errors.New("a backup to a URL needs --continuous")
		case !c.isEnabled:
			return refuseFlags(flags, "without --continuous", "encrypt-to", "full-interval", "keep")
		case arguments[0] == "-":
			return errors.New("a continuous backup needs a directory or a URL, and cannot go to standard output")
		case c.writer.FullInterval < time.Second:
			return fmt.Errorf("--full-interval is %v, expected at least 1s", c.writer.FullInterval)
		}
		return c.openArchive(arguments[0])
	}
	return c
}

func (c *continuousFlags) openArchive(location string) error {
	store, err := objectstore.Open(location)
	if c.writer.Archive = (&archive.Archive{Store: store}); err != nil || len(c.recipientKeys) == 0 {
		return err
	}
	if c.writer.Archive.Recipients, err = age.ParseRecipients(strings.NewReader(strings.Join(c.recipientKeys, "\n"))); err != nil {
		return errors.New("--encrypt-to is not a public key of age, which starts with age1") // the value may be a private key
	}
	return nil
}

func (c *continuousFlags) runWriter(ctx context.Context, connected *session.Session, location string, progress *progressPrinter) (string, error) {
	c.writer.Session, c.writer.Report = connected, progress.Report
	progress.Report("backing up to " + location)
	return "archived every commit so far, and stopped", c.writer.Run(ctx)
}

// asOfFlags select a state of an archive.
type asOfFlags struct {
	selectorText, identityPath string
	checksOnly                 bool // restore --check
}

func addAsOfFlags(command *cobra.Command) *asOfFlags {
	source := &asOfFlags{}
	command.Flags().StringVar(&source.selectorText, "as-of", "",
		"the `TIME` to read from a continuous backup, such as 2027-03-01T14:03:20Z, or a cursor of the change feed, or latest")
	command.Flags().StringVar(&source.identityPath, "identity", "", "`FILE` with the private key of an encrypted archive")
	return source
}

// parseSelector needs the zone of a time, because a wrong guess would restore another hour.
func (s *asOfFlags) parseSelector() (archive.Selector, error) {
	if s.selectorText == feedcursor.Latest {
		return archive.Selector{}, nil
	}
	if _, _, err := feedcursor.Parse(s.selectorText); err == nil {
		return archive.Selector{Cursor: s.selectorText}, nil
	}
	parsed, err := time.Parse(time.RFC3339Nano, strings.Replace(s.selectorText, " ", "T", 1))
	if err != nil || parsed.IsZero() {
		return archive.Selector{}, fmt.Errorf("--as-of is %q, expected latest, a cursor, or a time with its zone, such as 2027-03-01T14:03:20Z or 2027-03-01T15:03:20+01:00",
			s.selectorText)
	}
	return archive.Selector{Time: parsed}, nil
}

func (s *asOfFlags) loadIdentities() ([]age.Identity, error) {
	if s.identityPath == "" {
		return nil, nil
	}
	file, err := os.Open(s.identityPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	identities, err := age.ParseIdentities(file)
	if err != nil {
		return nil, fmt.Errorf("%s has no private key of age: %w", s.identityPath, err)
	}
	return identities, nil
}

func (s *asOfFlags) openReplay(ctx context.Context, location string, progress *progressPrinter) (*archive.Replay, error) {
	selector, selectorErr := s.parseSelector()
	identities, identityErr := s.loadIdentities()
	store, storeErr := objectstore.Open(location)
	if err := errors.Join(selectorErr, identityErr, storeErr); err != nil {
		return nil, err
	}
	point, err := (&archive.Archive{Store: store, Identities: identities}).FindPoint(ctx, selector)
	if err != nil {
		return nil, err
	}
	if s.checksOnly {
		point.DisableFallback()
	}
	progress.Report(fmt.Sprintf("%s (--as-of %s selects it again)", point.Describe(), point.GetCursor()))
	return &archive.Replay{Point: point, MemoryBytes: archive.DefaultMemoryBytes, Progress: progress}, nil
}

// openBackup returns the backup file at location or, with --as-of, a temporary one with that state of the archive.
func (s *asOfFlags) openBackup(command *cobra.Command, location string) (*os.File, error) {
	if !command.Flags().Changed("as-of") {
		if info, err := os.Stat(location); objectstore.IsURL(location) || err == nil && info.IsDir() {
			return nil, fmt.Errorf("%s is not a file; to restore a continuous backup, give --as-of TIME or --as-of latest", location)
		} else if err := refuseFlags(command.Flags(), "without --as-of", "identity"); err != nil {
			return nil, err
		}
		return os.Open(location)
	}
	progress := newProgressPrinter(command.ErrOrStderr())
	defer progress.finish()
	replay, err := s.openReplay(command.Context(), location, progress)
	if err != nil {
		return nil, err
	}
	if !s.checksOnly && s.selectorText != feedcursor.Latest {
		if err := replay.ApplyLaterRights(command.Context()); err != nil { // damage may be the reason for an earlier state
			progress.Report(fmt.Sprintf("warning: the archive's latest state is unreadable, so repeat the later revocations and changes of roles: %v", err))
		}
	}
	return replay.WriteTemporaryBackup(command.Context())
}

// openLatestBackup is openBackup for --as-of latest. An interrupted restore continues with the state that was latest then.
func (s *asOfFlags) openLatestBackup(command *cobra.Command, target *session.Session, location string) (*os.File, error) {
	cursor, err := backup.FindInterruptedCursor(command.Context(), target)
	if err != nil {
		return nil, err
	} else if cursor != "" {
		s.selectorText = cursor
		command.PrintErrf("the cluster has an unfinished restore of the state as of %s, which this run continues\n", cursor)
	}
	return s.openBackup(command, location)
}
