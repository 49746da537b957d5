package tally

import "slices"

// Each Sum costs its checker a pairing. So in a motion with more than MaxOptions steps, a seat signs
// its step as two digits in base MaxOptions, and sits in one Sum for each: 256 steps need 32 sums.
// The low digit is written like an option. The high digit h is written as MaxOptions+h.
const numSymbols = 2 * MaxOptions

func (q *Question) twoDigits() bool { return len(q.Options) > MaxOptions }

// symbols returns the Choice of each Sum in which a seat with this choice sits.
func (q *Question) symbols(choice int) []int {
	if choice < 0 || !q.twoDigits() {
		return []int{choice}
	}
	return []int{choice % MaxOptions, MaxOptions + choice/MaxOptions}
}

// maxSums is the most sums that a tally of so many options can hold, besides that of the silent.
func maxSums(options int) int {
	if options <= MaxOptions {
		return 1 + options
	}
	return 2 + MaxOptions + (options-1)/MaxOptions
}

// digits returns each seat's low and high digit, or Absent. It fails if a seat has two of one, or lies past the last.
func digits(sums []Sum, seats int) (low, high []int, ok bool) {
	both := slices.Repeat([]int{Absent}, 2*seats)
	low, high = both[:seats:seats], both[seats:]
	for _, sum := range sums {
		place, digit := low, sum.Choice
		if digit >= MaxOptions {
			place, digit = high, digit-MaxOptions
		}
		for seat := range sum.Seats.All() {
			if seat >= seats || place[seat] != Absent {
				return nil, nil, false
			}
			place[seat] = digit
		}
	}
	return low, high, true
}

// Choices returns each seat's option, Abstain, Silent or Absent. It fails if the sums give some seat anything else.
func (q *Question) Choices(sums []Sum, seats int) (choices []int, ok bool) {
	choices, high, ok := digits(sums, seats)
	for seat, low := range choices {
		if wantsHigh := low >= 0 && q.twoDigits(); wantsHigh != (high[seat] != Absent) {
			return nil, false
		}
		choices[seat] += MaxOptions * max(0, high[seat])
		if choices[seat] >= len(q.Options) {
			return nil, false
		}
	}
	return choices, ok
}
