package core

import (
	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

//revive:disable:exported Each is described where it is defined.
type (
	HostID      = manifest.HostID
	Path        = manifest.Path
	Statement   = signing.Statement
	Incarnation = signing.Incarnation
	Port        = wire.Port
	Class       = wire.Class
	Proof       = blame.Proof
)

// Defined by the formats.
const (
	PurposeBallot   = signing.PurposeBallot
	MaxPayload      = wire.MaxPayload
	MaxFrame        = wire.MaxFrame
	PortGather      = wire.PortGather
	PortRound       = wire.PortRound
	PortHistory     = wire.PortHistory
	PortMail        = wire.PortMail
	PortRoute       = wire.PortRoute
	PortProof       = wire.PortProof
	PortPresence    = wire.PortPresence
	PortWitness     = wire.PortWitness
	PortRelay       = wire.PortRelay
	PortClaim       = wire.PortClaim
	PortWatch       = wire.PortWatch
	PortBundles     = wire.PortBundles
	PortCredentials = wire.PortCredentials
	PortLives       = wire.PortLives
	PortUpgrade     = wire.PortUpgrade
	PortAnswer      = wire.PortAnswer
	PortCut         = wire.PortCut
	PortPlaces      = wire.PortPlaces
	NumPorts        = wire.NumPorts
	ClassProof      = wire.ClassProof
	ClassRound      = wire.ClassRound
	ClassMessage    = wire.ClassMessage
	ClassAudit      = wire.ClassAudit
	NumClasses      = wire.NumClasses
)

// Defined by the formats.
var (
	ErrBadSignature = signing.ErrBadSignature
	ReadIncarnation = signing.ReadIncarnation
	ReadStatement   = signing.ReadStatement
	DecodeStatement = signing.DecodeStatement
)
