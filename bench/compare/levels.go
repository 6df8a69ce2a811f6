package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// levelsByIdiom is a flag.Value with the scenarios that replace the default ones.
type levelsByIdiom []scenario

func (l *levelsByIdiom) String() string { return fmt.Sprint([]scenario(*l)) }

// Set takes "IDIOM=LEVEL,...". A level that ends with "d" uses one depot.
func (l *levelsByIdiom) Set(text string) error {
	idiom, levels, _ := strings.Cut(text, "=")
	for level := range strings.SplitSeq(levels, ",") {
		number, isSingleDepot := strings.CutSuffix(level, "d")
		concurrency, err := strconv.Atoi(number)
		if err != nil || concurrency < 1 {
			return fmt.Errorf("level %q is not a positive number, with or without the suffix d for one depot", level)
		}
		*l = append(*l, scenario{Idiom: idiom, Concurrency: concurrency, SingleDepot: isSingleDepot})
	}
	return nil
}

// replaceScenarios gives each level to the first of contenders that has its idiom, and returns those that have got one.
// Without levels it returns contenders.
func (l *levelsByIdiom) replaceScenarios(contenders []contender) (selected []contender, err error) {
	if len(*l) == 0 {
		return contenders, nil
	}
	remaining := slices.Clone(*l)
	for _, next := range contenders {
		defaults := next.scenarios
		next.scenarios = nil
		remaining = slices.DeleteFunc(remaining, func(level scenario) bool {
			hasIdiom := slices.ContainsFunc(defaults, func(s scenario) bool { return s.Idiom == level.Idiom })
			if hasIdiom {
				next.scenarios = append(next.scenarios, level)
			}
			return hasIdiom
		})
		if len(next.scenarios) > 0 {
			selected = append(selected, next)
		}
	}
	if len(remaining) > 0 {
		return nil, fmt.Errorf("no selected system has the idiom %q in this workload", remaining[0].Idiom)
	}
	return selected, nil
}
