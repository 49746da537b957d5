package core

// A round crosses a line six times or more, and each time may wait behind one piece of bulk. So a line carries piecesPerSecond at least.
// Below leastPiece, headers and inclusion proofs would take most of it.
const piecesPerSecond, leastPiece = 10, 1 << 10

// BulkPiece returns how many bytes of bulk may go in one piece, up to usual, on a line of so many bytes a second. That is 0 for a fast one.
func BulkPiece(paced, usual int) int {
	if paced == 0 {
		return usual
	}
	return min(usual, max(paced/piecesPerSecond, leastPiece))
}
