package jsonedit

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestUnknownMembersNeverFollowAContradictedMergeKey(t *testing.T) {
	type visit struct {
		Slot   string `json:"slot"`
		StopID int    `json:"stopID,omitempty"`
		Name   string `json:"name,omitempty"`
	}
	const identified = `[{"slot":"08","stopID":1,"phone":"a"},{"slot":"10","stopID":2,"phone":"b"}]`
	const named = `[{"slot":"08","name":"x","phone":"a"},{"slot":"10","name":"y","phone":"b"}]`
	for name, test := range map[string]struct {
		stored         string
		modified       []visit
		expectedPhones string // or "ambiguous"
	}{
		"swapped slots":                  {identified, []visit{{"10", 1, ""}, {"08", 2, ""}}, "ambiguous"},
		"swapped stops":                  {identified, []visit{{"08", 2, ""}, {"10", 1, ""}}, "ambiguous"},
		"removal and append":             {identified, []visit{{"08", 2, ""}, {"10", 3, ""}}, "ambiguous"},
		"removal that frees a slot":      {identified, []visit{{"08", 2, ""}}, "ambiguous"},
		"removal and append without IDs": {named, []visit{{"08", 0, "y"}, {"10", 0, "z"}}, "ambiguous"},
		"insertion with a shared slot":   {identified, []visit{{"08", 3, ""}, {"08", 1, ""}, {"10", 2, ""}}, "ambiguous"},
		"shared slot and a passed ID":    {identified, []visit{{"08", 4, ""}, {"08", 1, ""}}, "ambiguous"},
		"delay by one slot":              {identified, []visit{{"10", 1, ""}, {"12", 2, ""}}, "a,b"},
		"shared slot without IDs":        {named, []visit{{"10", 0, "x"}, {"10", 0, "y"}}, "a,b"},
		"reversal":                       {identified, []visit{{"10", 2, ""}, {"08", 1, ""}}, "b,a"},
		"no unknown member":              {`[{"slot":"08","stopID":1}, {"slot":"10","stopID":2}]`, []visit{{"10", 1, ""}, {"08", 2, ""}}, ","},
	} {
		t.Run(name, func(t *testing.T) {
			document, err := Decode[[]visit]([]byte(test.stored))
			if err != nil {
				t.Fatal(err)
			}
			document.Value = test.modified
			text, err := document.Encode()
			if err != nil && test.expectedPhones == "ambiguous" && strings.Contains(err.Error(), "ambiguous") {
				return
			}
			var elements []struct{ Phone string }
			if err != nil || json.Unmarshal(text, &elements) != nil {
				t.Fatalf("got %s and %v", text, err)
			}
			var phones []string
			for _, element := range elements {
				phones = append(phones, element.Phone)
			}
			if strings.Join(phones, ",") != test.expectedPhones {
				t.Errorf("got %s, expected the phones to be %s", text, test.expectedPhones)
			}
		})
	}
}

// Assigning to StopID gives the same encodings, and must keep the phone.
func TestReplacedElementInheritsNoUnknownMembers(t *testing.T) {
	type visit struct {
		StopID int
		IsDone bool
	}
	document, err := Decode[[]visit]([]byte(`[{"StopID":1,"IsDone":false,"phone":"a"}]`))
	if err != nil {
		t.Fatal(err)
	}
	document.Value[0] = visit{StopID: 2}
	var violation error
	if text, err := document.Encode(); err == nil && strings.Contains(string(text), "phone") {
		violation = fmt.Errorf("the new element has the phone of the replaced one: %s", text)
	}
	knownbug.ExpectFailure(t, violation)
}
