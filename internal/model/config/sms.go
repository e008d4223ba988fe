package config

import (
	"errors"
	"net/url"
)

// The gateways that SMS can come through.
const (
	Twilio = "twilio"
	Kannel = "kannel"
)

// shortestSecret keeps a stranger from guessing it, and with it the senders' names.
const shortestSecret = 16

// SMS is the gateway through which a cloudlet takes text messages, and answers them.
type SMS struct {
	Gateway string `json:"gateway"`
	// Secret is Twilio's auth token, or what Kannel's smsbox gives and takes as its password. Senders' names are made with it.
	Secret string `json:"secret"`
	// Account is Twilio's account SID, or Kannel's sendsms user.
	Account string `json:"account"`
	// Number is the one that people write to, and that answers come from.
	Number string `json:"number"`
	// SendURL is where the gateway takes a message to send.
	SendURL string `json:"send_url"`
	// Bearerbox is the address of Kannel's smsbox-port. With it, the cloudlet takes the place of the smsbox, and needs no Account or SendURL.
	Bearerbox string `json:"bearerbox,omitempty"`
	// WebhookURL is the public address that Twilio was given, which it signs.
	WebhookURL string `json:"webhook_url,omitempty"`
}

// Check accepts nil.
func (s *SMS) Check() error {
	isURL := func(text string) bool {
		u, err := url.Parse(text)
		return err == nil && u.Host != "" && (u.Scheme == "http" || u.Scheme == "https")
	}
	switch {
	case s == nil:
	case s.Gateway != Twilio && s.Gateway != Kannel:
		return errors.New(`"gateway" must be twilio or kannel`)
	case len(s.Secret) < shortestSecret:
		return errors.New(`give a "secret" of at least 16 characters`)
	case s.Bearerbox != "" && (s.Gateway != Kannel || s.Number == "" || CheckDial(s.Bearerbox) != nil):
		return errors.New(`"bearerbox" is for kannel, and needs a "number"; give it as 127.0.0.1:13001`)
	case s.Bearerbox != "":
	case s.Account == "" || s.Number == "" || !isURL(s.SendURL):
		return errors.New(`give an "account", a "number" and a "send_url", or no answer could be sent`)
	case s.Gateway == Twilio && !isURL(s.WebhookURL):
		return errors.New(`give the "webhook_url" that Twilio has, since its signature covers that`)
	}
	return nil
}
