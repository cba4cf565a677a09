// Package game has the examples of docs/build/modelling.md: a wallet, unique items, an auction house, a leaderboard, a session lock and two feed consumers.
package game

import (
	"crypto/sha256"
	"fmt"

	"example.com/catena"
)

// Game makes the calls of a game server. Each write takes the ID of whatever has caused it, so it may be repeated after any failure.
type Game struct{ *catena.Client }

// Player is a character. Its name has no slash.
type Player struct{ Realm, Name string }

// Key returns one of the player's keys in its realm.
func (p Player) Key(name string) string { return "player/" + p.Name + "/" + name }

// Wallet returns the partition of an account's paid currency.
func Wallet(account string) string { return "wallet/" + account }

// short returns a name of at most 100 bytes, which leaves room for more in a key, a partition or a request ID.
func short(name string) string {
	if len(name) <= 100 {
		return name
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(name)))
}
