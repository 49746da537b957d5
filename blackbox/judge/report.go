package judge

import (
	"fmt"
	"io"
	"slices"
)

// Untimed returns the report with the checks waived that a slow machine could break.
func (r Report) Untimed() Report {
	r.waived, r.Verdicts = split(r.Verdicts, func(v *Verdict) bool { return v.Timed })
	return r
}

// Kept reports whether every promise was put to the test, and kept.
func (r Report) Kept() bool {
	return !slices.ContainsFunc(r.Verdicts, func(v Verdict) bool { return !v.Kept() })
}

// Print writes the report, with up to examples breaches of each promise. The checks that fail the run come first, and only they are in capitals.
func (r Report) Print(w io.Writer, examples int) {
	list := func(verdicts []Verdict, untested, broken string) {
		for _, v := range verdicts {
			word := "kept"
			if v.Cases == 0 {
				word = untested
			} else if !v.Kept() {
				word = broken
			}
			fmt.Fprintf(w, "%-8s %-21s %d of %d%s\n", word, v.Name, v.Cases-len(v.Breaches), v.Cases, v.excusesInWords())
			for _, breach := range v.Breaches[:min(examples, len(v.Breaches))] {
				fmt.Fprintln(w, "          ", breach)
			}
		}
	}
	kept, failed := split(r.Verdicts, (*Verdict).Kept)
	list(failed, "UNTESTED", "BROKEN")
	for _, line := range r.Counts {
		fmt.Fprintln(w, line)
	}
	list(kept, "", "")
	if len(r.waived) > 0 {
		fmt.Fprintln(w, "These checks have time limits, and do not count in this run:")
		list(r.waived, "untested", "missed")
	}
}

func split(verdicts []Verdict, test func(*Verdict) bool) (passing, others []Verdict) {
	for _, v := range verdicts {
		if test(&v) {
			passing = append(passing, v)
		} else {
			others = append(others, v)
		}
	}
	return passing, others
}
