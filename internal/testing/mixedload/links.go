package mixedload

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// Each anchorPeriod-th key is an anchor, which gets a declared group. The others join and leave the anchors' groups.
const anchorPeriod = 4

// preferLinks makes most writes those that automatic placement turns into joins.
func (p *profile) preferLinks() {
	p.KeyCount, p.TagCount = max(p.KeyCount, 3*anchorPeriod), max(p.TagCount, 3)
	p.HotUpdateProbability = min(p.HotUpdateProbability, 0.1) // a commit on a hot object has no join
	kinds := []statementKind{
		{name: "group_anchor", execute: executeAnchorGroupChange}, {name: "delete", execute: executeDeletion},
		{name: "link", execute: executeLink}, {name: "link", execute: executeLink}, {name: "transfer", execute: executeTransfer},
	}
	p.Writes = append(p.Writes, slices.Repeat(kinds, len(p.Writes))...)
}

func getAnchor(key model.Key) model.Key { return key - key%anchorPeriod }

func executeAnchorGroupChange(r *run, key model.Key) error {
	if err := executeCreation(r, getAnchor(key)); err != nil {
		return err
	}
	return executeGroupChange(r, getAnchor(key))
}

// executeLink puts key, with or without a read, with one reference to an anchor that it has read.
func executeLink(r *run, key model.Key) error {
	anchor := getAnchor(r.drawKey())
	if err := r.getObjects([]model.Key{anchor, drawElement(r.random, anchor, key)}); err != nil {
		return err
	}
	return r.putElement(key, anchor)
}

// executeTransfer reads key and several other objects, and links key with an anchor in both directions.
func executeTransfer(r *run, key model.Key) error {
	const otherCount = 6
	anchor := getAnchor(r.drawKey())
	keys := []model.Key{key, anchor}
	for range otherCount {
		keys = append(keys, r.drawKey())
	}
	if err := r.getObjects(keys); err != nil {
		return err
	}
	if err := r.putElement(key, anchor); err != nil {
		return err
	}
	return r.editRef(model.EditRef{Key: anchor, Ref: model.Ref{Label: 1, Key: key}})
}

func (r *run) putElement(key, anchor model.Key) error {
	if r.hasDeferredCheck(key) {
		return nil
	}
	body := model.Body{Value: r.load.codec.addValue(0), Refs: []model.Ref{{Label: 1, Key: anchor}}}
	r.setIndexedFields(key, &body)
	return r.putObject(model.Put{Key: key, Body: body})
}
