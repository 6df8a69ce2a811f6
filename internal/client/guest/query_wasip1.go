package guest

import (
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
)

// Package qgraph documents these types.
type (
	Query struct {
		Index        string
		RefersTo     string
		Equal        []any
		Prefix       string
		Start, End   any
		ExcludeStart bool
		IncludeEnd   bool
		Reverse      bool
		Limit        int
		Cursor       string
		KeysOnly     bool
	}
	Page struct {
		Keys    []string
		Objects []Object
		Cursor  string
	}
	Totals struct {
		Count       int
		NumberCount int
		Sum         json.Number
	}
)

// sendQuery writes leadingTexts before query.
func sendQuery(operation funcabi.Operation, query *Query, leadingTexts ...string) (funcabi.Decoder, error) {
	var values []string
	for _, value := range append([]any{query.Start, query.End}, query.Equal...) {
		text, err := json.Marshal(value)
		if original, isString := value.(string); isString && !utf8.ValidString(original) {
			err = errors.New("the string is not valid UTF-8")
		}
		if err != nil {
			beginRequest(funcabi.OperationRefuseRead, fmt.Sprintf("%v: encode a value of the query as JSON: %v", ErrInvalid, err))
			return sendRequest()
		}
		values = append(values, string(text))
	}
	beginRequest(operation, append(leadingTexts, query.Index, query.RefersTo, query.Prefix, query.Cursor)...)
	request.WriteInt64(int64(query.Limit))
	for _, flag := range [...]bool{query.ExcludeStart, query.IncludeEnd, query.Reverse, query.KeysOnly, query.Start != nil, query.End != nil} {
		request.WriteBool(flag)
	}
	request.WriteStrings(values)
	return sendRequest()
}

func (tx *Tx) Query(query Query) (page Page, err error) {
	response, err := sendQuery(funcabi.OperationQuery, &query)
	if err != nil {
		return Page{}, err
	}
	page.Cursor = response.ReadString()
	if keys := response.ReadStrings(); len(keys) > 0 {
		if page.Keys = keys; !query.KeysOnly {
			page.Objects, err = tx.GetMany(keys...)
		}
	}
	if err != nil {
		return Page{}, err
	}
	return page, nil
}

func (*Tx) Count(query Query) (int, error) {
	response, err := sendQuery(funcabi.OperationCount, &query)
	if err != nil {
		return 0, err
	}
	return int(response.ReadInt64()), nil
}

func (*Tx) Sum(query Query, field string) (Totals, error) {
	response, err := sendQuery(funcabi.OperationSum, &query, field)
	if err != nil {
		return Totals{}, err
	}
	return Totals{int(response.ReadInt64()), int(response.ReadInt64()), json.Number(response.ReadString())}, nil
}
