package qgraph_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markdownLink    = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.+)$`)
	markdownCode    = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	internalPath    = regexp.MustCompile("`(?:internal/)?((?:base|storage|net|protocol|client|server|admin|testing)/[a-z0-9_/]+(?:\\.go)?)`")
)

func readManual(t *testing.T) (textByPath map[string]string) {
	t.Helper()
	textByPath = map[string]string{}
	for _, pattern := range []string{"*.md", "docs/*.md", "spec/*.md", "spec/*/*.md", "bench/*.md", "clients/*/*.md", "examples/*/*.md"} {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			textByPath[path] = string(text)
		}
	}
	return textByPath
}

// listAnchors returns the anchors that GitHub gives the headings of text.
func listAnchors(text []byte) (anchors []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range markdownHeading.FindAllSubmatch(text, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(string(heading[1])), ""), " ", "-"))
	}
	return anchors
}

func TestManualLinksLeadToFilesAndHeadings(t *testing.T) {
	for path, text := range readManual(t) {
		for _, link := range markdownLink.FindAllStringSubmatch(markdownCode.ReplaceAllString(text, ""), -1) {
			target, anchor := path, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", path, err)
			} else if targetText, _ := os.ReadFile(target); anchor != "" && !slices.Contains(listAnchors(targetText), anchor) {
				t.Errorf("%s: %s has no heading #%s", path, target, anchor)
			}
		}
	}
}

func TestManualNamesExistingSourceFiles(t *testing.T) {
	for path, text := range readManual(t) {
		for _, match := range internalPath.FindAllStringSubmatch(text, -1) {
			if _, err := os.Stat(filepath.Join("internal", match[1])); err != nil && match[1] != "testing/synctest" && match[1] != "net/http" {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}

// TestManualStatesEachCitedRuleOnce compares the safety rules that comments cite, such as "(S3)", with the headings in spec/.
func TestManualStatesEachCitedRuleOnce(t *testing.T) {
	ruleHeading := regexp.MustCompile(`(?m)^#+ ([A-Z]\d+): `)
	headingCountByRule := map[string]int{}
	for _, text := range readManual(t) {
		for _, match := range ruleHeading.FindAllStringSubmatch(text, -1) {
			headingCountByRule[match[1]]++
		}
	}
	citation := regexp.MustCompile(`//.*\(([ACDHMPRSV]\d\d?)\)`)
	err := filepath.WalkDir("internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, ".pb.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range citation.FindAllSubmatch(source, -1) {
			if count := headingCountByRule[string(match[1])]; count != 1 {
				t.Errorf("%s cites the rule %s, which has %d headings in spec/, expected 1", path, match[1], count)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
