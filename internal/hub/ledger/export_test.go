package ledger

import "encoding/json"

// ApplyJSON applies a command as a replicated log would deliver it.
func (l *Ledger) ApplyJSON(data []byte) error {
	var c command
	if err := json.Unmarshal(data, &c); err != nil {
		return err
	}
	_, err := l.submit(c)
	return err
}
