package main

import (
	"math/rand/v2"
	"sync"
)

// A presence says who is online in one realm: the first onlinePlayers of its queue.
// Behind them stand the others, from the one who has been offline longest.
type presence struct {
	mutex sync.Mutex
	queue []int32
	// entering is how many players are being read by logins, and saver is the place of the next to save.
	entering, saver int
}

// loginChoice is how many offline players a login chooses from, so that saves do not die in the order of their writing.
const loginChoice = (kestrelPlayers - onlinePlayers) * 3 / 4

func (p *presence) start(realm int32) {
	for _, i := range rand.Perm(kestrelPlayers) {
		p.queue = append(p.queue, realm*kestrelPlayers+int32(i))
	}
}

// pickParties returns two online players.
func (p *presence) pickParties() (buyer, seller int32) {
	rank := rand.IntN(onlinePlayers)
	other := (rank + 1 + rand.IntN(onlinePlayers-1)) % onlinePlayers
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queue[rank], p.queue[other]
}

// nextAutosave goes round the online players.
func (p *presence) nextAutosave() int32 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	key := p.queue[p.saver]
	p.saver = (p.saver + 1) % onlinePlayers
	return key
}

// startLogin returns the player to read.
func (p *presence) startLogin() int32 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	place := onlinePlayers + p.entering
	chosen := place + rand.IntN(loginChoice)
	p.queue[place], p.queue[chosen] = p.queue[chosen], p.queue[place]
	p.entering++
	return p.queue[place]
}

// finishLogin brings a player online, in the place of the one who has been online longest.
func (p *presence) finishLogin() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue = append(p.queue[1:], p.queue[0])
	p.entering, p.saver = p.entering-1, max(p.saver-1, 0)
}
