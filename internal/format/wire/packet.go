package wire

// MaxPayload is the most that one packet carries.
const MaxPayload = 32 << 10

// MaxFrame is the most that a link carries at once.
const MaxFrame = 256 << 10

// Port says which core a packet is for.
type Port uint8

// The ports. Their numbers are part of the wire format.
const (
	PortGather Port = iota
	PortRound
	PortHistory
	PortMail
	PortRoute
	PortProof
	PortPresence
	PortWitness
	PortRelay
	PortClaim
	_ // Logs of format version 2 name it.
	PortWatch
	PortBundles
	PortCredentials
	PortLives
	PortUpgrade
	PortAnswer
	PortCut
	PortPlaces
	NumPorts
)

// Class is a packet's place in the queues. Links serve classes in this order, each with a guaranteed share.
type Class uint8

// Proofs and rounds leave at once. Messages wait some milliseconds to fill a frame, and audits longer.
const (
	ClassProof Class = iota
	ClassRound
	ClassMessage
	ClassAudit
	NumClasses
)
