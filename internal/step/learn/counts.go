package learn

// counts is a multiset that is mostly small.
type counts[K comparable] struct {
	all   []keyCount[K]
	total int
	// index gives the place in all of each key, plus one, once there are many.
	index map[K]int
}

type keyCount[K comparable] struct {
	key K
	n   int
}

// find returns the place of a key, or -1.
func (c *counts[K]) find(key K) int {
	if c.index != nil {
		return c.index[key] - 1
	}
	for i := range c.all {
		if c.all[i].key == key {
			return i
		}
	}
	return -1
}

func (c *counts[K]) of(key K) int {
	if i := c.find(key); i >= 0 {
		return c.all[i].n
	}
	return 0
}

func (c *counts[K]) add(key K) {
	const mostScanned = 32
	c.total++
	if i := c.find(key); i >= 0 {
		c.all[i].n++
		return
	}
	if c.all = append(c.all, keyCount[K]{key, 1}); len(c.all) <= mostScanned {
		return
	}
	if c.index == nil {
		c.index = map[K]int{}
	}
	for i := len(c.index); i < len(c.all); i++ {
		c.index[c.all[i].key] = i + 1
	}
}

// commonest returns the first of the commonest keys that suit, or the zero key.
func (c *counts[K]) commonest(suits func(K) bool) (key K) {
	most := 0
	for _, own := range c.all {
		if own.n > most && suits(own.key) {
			key, most = own.key, own.n
		}
	}
	return key
}
