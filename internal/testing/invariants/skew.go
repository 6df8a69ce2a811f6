package invariants

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
)

// writeSkew lets at most one key of a group hold a claim. Claimants read all keys and write
// different ones, so only the validation of reads keeps them apart.
type writeSkew struct {
	keys    namespace
	variant skewVariant
}

type skewVariant int

const (
	skewOnValues     skewVariant = iota // an unclaimed key holds 0
	skewOnAbsentKeys                    // an unclaimed key is absent
	skewOnRange                         // likewise, and claims are found with a scan
)

const claimKeysPerGroup = 4

func (s writeSkew) formatPrefix(group int) string {
	if s.variant == skewOnRange {
		return fmt.Sprintf("{%s/%d}/", s.keys, group)
	}
	return fmt.Sprintf("%s/%d/", s.keys, group)
}

func (writeSkew) setUp(*attempt, int) error { return nil }

func (s writeSkew) step(w *Worker, group int) error {
	if w.random.IntN(5) == 0 {
		return w.runAudit("claim audit", s, group)
	}
	index, crossesShards := w.random.IntN(claimKeysPerGroup), w.random.IntN(2) == 0
	return w.update("claim", func(a *attempt) error {
		claims, err := s.readClaims(a, group)
		switch {
		case err != nil:
			return err
		case len(claims) == 0:
			a.write(fmt.Sprint(s.formatPrefix(group), index), 1)
		case s.variant == skewOnValues:
			a.write(claims[0], 0)
		default:
			a.delete(claims[0])
		}
		if s.variant == skewOnRange && crossesShards {
			a.write(s.keys.formatKey(group, index), 0)
		}
		return nil
	})
}

func (s writeSkew) audit(a *attempt, group int) error {
	_, err := s.readClaims(a, group)
	return err
}

func (s writeSkew) readClaims(a *attempt, group int) (claims []string, err error) {
	var objects []txn.Object
	if s.variant == skewOnRange {
		a.Record(history.Operation{Kind: history.Scan, Key: s.formatPrefix(group)})
		objects, err = a.tx.Scan(s.formatPrefix(group), txn.ScanOptions{})
	} else {
		objects, err = a.tx.GetMany(s.keys.listKeys(group, claimKeysPerGroup)...)
	}
	return a.findClaims(a.recordReads(objects)), err
}

func (a *attempt) findClaims(values []register) (claims []string) {
	for _, value := range values {
		if value.number == 1 {
			claims = append(claims, value.Key)
		}
	}
	a.expect(len(claims) <= 1, "%v all hold the claim", claims)
	return claims
}
