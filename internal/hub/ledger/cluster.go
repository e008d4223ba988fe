package ledger

type clusterCommand struct{}

type clusterMemory struct{}

func (*memory) decideCluster(*clusterCommand) (effect, error) { return effect{}, errUnknownCommand }

func (*clusterMemory) absorb(*clusterCommand) {}
