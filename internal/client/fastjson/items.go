package fastjson

import "math"

// VisitItems calls visit with the text of each element of an array, or of each member of an object and its quoted name.
// text must be valid JSON, which also bounds its depth.
func VisitItems(text string, visit func(quotedName, value string)) {
	s := scanner{text: text, offset: 1, depth: math.MinInt32}
	scanText := func() string {
		s.peekToken()
		start := s.offset
		s.skipValue()
		return text[start:s.offset]
	}
	for index := 0; s.hasItem(index, text[len(text)-1]); index++ {
		quotedName := ""
		if text[0] == '{' {
			quotedName = scanText()
			s.consumeToken(':')
		}
		visit(quotedName, scanText())
	}
}
