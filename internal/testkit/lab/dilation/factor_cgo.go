package dilation

// extern long dilation_factor;
import "C"

// Possible says that this build can slow its clock.
const Possible = true

// Factor is how many times as long as a true second this process's takes.
func Factor() int { return int(C.dilation_factor) }
