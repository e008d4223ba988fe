package ledger

type photoCommand struct{}

type photoMemory struct{}

func (*memory) decidePhotos(*photoCommand) (effect, error) { return effect{}, errUnknownCommand }

func (*photoMemory) absorb(*photoCommand) {}
