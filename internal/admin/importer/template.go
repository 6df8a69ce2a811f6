package importer

import (
	"fmt"
	"strings"
)

// keyTemplate builds a key from fields. Its placeholders are ${FIELD}, because plain braces are a key's tag.
type keyTemplate struct {
	fieldNames []string
	literals   []string // before each field, and after the last
}

func parseKeyTemplate(text string) (keyTemplate, error) {
	parts := strings.Split(text, "${")
	template, isValid := keyTemplate{literals: []string{parts[0]}}, len(parts) > 1
	for _, part := range parts[1:] {
		name, literal, isClosed := strings.Cut(part, "}")
		template.fieldNames, template.literals = append(template.fieldNames, name), append(template.literals, literal)
		isValid = isValid && isClosed && normalizeName(name) != ""
	}
	if !isValid {
		return template, fmt.Errorf("--key-template is %q, expected text with ${FIELD}, in single quotes for a shell: 'truck/${id}'", text)
	}
	return template, nil
}

// buildKey takes the value of each of t.fieldNames.
func (t keyTemplate) buildKey(values []string) string {
	key := []byte(t.literals[0])
	for index, value := range values {
		key = append(append(key, value...), t.literals[index+1]...)
	}
	return string(key)
}
