// Package sms tests text messages on a cluster of real processes. With the build tag "kannel" it also runs Kannel's bearerbox and smsbox.
package sms
