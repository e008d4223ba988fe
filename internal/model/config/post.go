package config

import "errors"

// Post is the cloudlet that ranks a mesh while that is cut off. The post's own settings give
// Listen and Members, and those of each member give Address and PublicKey.
type Post struct {
	Listen  string     `json:"listen,omitempty"`
	Members []Enrolled `json:"members,omitempty"`

	Address   string `json:"address,omitempty"`
	PublicKey string `json:"public_key,omitempty"`
}

// Check reports what is wrong. It takes nil, for none.
func (p *Post) Check() (err error) {
	switch {
	case p == nil:
		return nil
	case (p.Listen == "") == (p.Address == ""):
		return errors.New(`give "listen" and "members" at the post itself, or "address" and "public_key" at a member`)
	case p.Address != "":
		_, err = ParsePublicKey(p.PublicKey)
		return errors.Join(err, CheckDial(p.Address))
	}
	_, _, err = SplitAddress(p.Listen)
	for _, member := range p.Members {
		_, invalid := ParsePublicKey(member.PublicKey)
		err = errors.Join(err, invalid)
	}
	return err
}
