package call

// DoubtfulKind is the Kind of a FollowUp that travels only because it may be a plea, or because its sender has written such a message.
const DoubtfulKind = "doubtful"

// MostPleaChance is the highest PleaChance of a Call.
const MostPleaChance = 9

// IsDoubt reports whether a Kind is that of a message which is no call, and which a person should read all the same.
func IsDoubt(kind string) bool { return kind == UnreadKind || kind == DoubtfulKind }
