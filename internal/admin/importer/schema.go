package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

type fieldKind uint8

const (
	dataField fieldKind = iota // a member of the JSON object that becomes the value
	keyField
	keyPartField // an argument of the key template
	valueField
	base64Field
	refField
	refsField
	counterField
	countersField
	deleteField
	ignoredField
	groupField
)

// field is the meaning of a column or member.
type field struct {
	kind                fieldKind
	name                string // of the member, label or counter
	encodedName         string // as the input spells it, as a JSON string
	argument            string // the prefix of a reference's key or of a group, or the text that marks a deletion
	convert             converter
	convertsOnlyNumbers bool // of JSON
	// These are set only if an option names the field.
	flag      string
	isPresent *bool
}

func (f *field) markPresent() {
	if f.isPresent != nil {
		*f.isPresent = true
	}
}

// checkSpelling refuses an input's name for f that --type spells otherwise. The member could get either spelling, and
// indexes and programs would miss the other.
func (f *field) checkSpelling(name string) error {
	if f.kind != dataField || f.flag != "--type" || name == strings.TrimSpace(f.name) || name == f.name {
		return nil
	}
	return fmt.Errorf("--type names %q, but the input has %q, and the names of a value's members are case-sensitive; "+
		"rename the field in the input, or pass --type '%[2]s=TYPE' to store it as it is spelled there", f.name, name)
}

// findLabelField returns the field of a label in the object refs. --type ref:LABEL applies to its numbers, which may
// need it; a string there is a whole key.
func (s *schema) findLabelField(label string) field {
	f := field{kind: refField, name: label}
	if typed := s.fields[normalizeName("ref:"+label)]; typed != nil && typed.flag == "--type" && typed.name == label {
		typed.markPresent()
		f.convert, f.convertsOnlyNumbers = typed.convert, true
	}
	return f
}

func (f *field) asKeyPart() field {
	return field{kind: keyPartField, name: f.name, convert: f.convert}
}

// schema gives fields their meaning. Names match whatever their case and surrounding spaces.
type schema struct {
	keyName      string // the key's field, or the first field of the template
	template     keyTemplate
	group        *field // or nil; it is not in fields, because its column or member has another meaning too
	fields       map[string]*field
	optionFields []*field // the fields that an option names
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

func newSchema(options Options) (s schema, err error) {
	s.fields = map[string]*field{}
	for name, kind := range map[string]fieldKind{"value": valueField, "value_base64": base64Field, "refs": refsField, "counters": countersField} {
		s.fields[name] = &field{kind: kind, name: name}
	}
	if options.KeyTemplate == "" {
		s.keyName = cmp.Or(options.KeyField, "key")
		err = s.defineField(field{kind: keyField, name: s.keyName, flag: "--key-field"})
	} else if s.template, err = parseKeyTemplate(options.KeyTemplate); err == nil {
		s.keyName = s.template.fieldNames[0]
	}
	for _, text := range options.RefFields {
		name, prefix, _ := strings.Cut(text, "=")
		err = errors.Join(err, s.defineField(field{kind: refField, name: name, argument: prefix, flag: "--ref-field"}))
	}
	for _, name := range options.CounterFields {
		err = errors.Join(err, s.defineField(field{kind: counterField, name: name, flag: "--counter-field"}))
	}
	for _, name := range options.IgnoredFields {
		err = errors.Join(err, s.defineField(field{kind: ignoredField, name: name, flag: "--ignore-field"}))
	}
	if name, marker, _ := strings.Cut(options.DeleteField, "="); options.DeleteField != "" {
		err = errors.Join(err, s.defineField(field{kind: deleteField, name: name, argument: marker, flag: "--delete-field"}))
	}
	if name, prefix, _ := strings.Cut(options.GroupField, "="); options.GroupField != "" {
		s.group = &field{kind: groupField, name: name, argument: prefix, flag: "--group-field", isPresent: new(bool)}
		s.optionFields = append(s.optionFields, s.group)
	}
	for _, text := range options.Types {
		err = errors.Join(err, s.defineType(text))
	}
	if s.group != nil {
		s.group.convert = s.findField(s.group.name).convert
	}
	return s, err
}

func (s *schema) defineField(f field) error {
	name := normalizeName(f.name)
	if name == "" {
		return fmt.Errorf("%s has an empty field name", f.flag)
	}
	if previous := s.fields[name]; previous != nil && previous.flag != "" {
		return fmt.Errorf("%s and %s both name the field %q; only --key-template can share a field", previous.flag, f.flag, f.name)
	}
	f.isPresent = new(f.kind == keyField) // each row without a key is reported instead
	s.fields[name], s.optionFields = &f, append(s.optionFields, &f)
	return nil
}

// defineType applies text, which is FIELD=TYPE.
func (s *schema) defineType(text string) error {
	name, typeName, _ := strings.Cut(text, "=")
	switch f, convert := s.findField(name), converters[typeName]; {
	case convert == nil:
		return fmt.Errorf("--type is %q, expected FIELD=TYPE, where TYPE is string, integer, number, decimal-comma, boolean, objectid or json", text)
	case f.convert != nil:
		return fmt.Errorf("--type names the field %q twice", name)
	case f.kind == dataField, f.flag == "" && f.kind != refField && f.kind != counterField:
		return s.defineField(field{name: name, convert: convert, flag: "--type"})
	case f.kind != keyField && f.kind != refField && (f.kind != ignoredField && f.kind != counterField || !s.isKeyPartOrGroup(name)), typeName != "string" && typeName != "integer" && typeName != "objectid":
		return fmt.Errorf("--type %s: only a member of the value has any type, and a key or reference is a string, an integer or an objectid", text)
	default:
		if f.flag == "" { // ref:LABEL
			f.flag, f.isPresent = "--type", new(bool)
			s.fields[normalizeName(name)], s.optionFields = &f, append(s.optionFields, &f)
		}
		s.fields[normalizeName(name)].convert = convert
		return nil
	}
}

// isKeyPartOrGroup reports whether the key template or the group reads the field with that name.
func (s *schema) isKeyPartOrGroup(name string) bool {
	matchesName := func(other string) bool { return normalizeName(other) == normalizeName(name) }
	return slices.ContainsFunc(s.template.fieldNames, matchesName) || s.group != nil && matchesName(s.group.name)
}

func (s *schema) findField(name string) field {
	if found := s.fields[normalizeName(name)]; found != nil {
		return *found
	}
	switch prefix, rest, hasPrefix := strings.Cut(name, ":"); {
	case hasPrefix && normalizeName(prefix) == "ref":
		return field{kind: refField, name: strings.TrimSpace(rest)}
	case hasPrefix && normalizeName(prefix) == "counter":
		return field{kind: counterField, name: strings.TrimSpace(rest)}
	}
	return field{name: name}
}

// findAbsentField returns a field that an option names and the input has not had so far, or nil.
func (s *schema) findAbsentField() *field {
	for _, f := range s.optionFields {
		if !*f.isPresent {
			return f
		}
	}
	return nil
}
