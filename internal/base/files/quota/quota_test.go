package quota

import "testing"

// fill lets clients in as a port does, under a limit of which 45 databases have their part.
func fill(t *testing.T, files Files) (clients int) {
	usual, release := limit, SetAside(45*9)
	limit = func() Files { return files }
	t.Cleanup(func() {
		limit = usual
		release()
		Clients.Add(-clients)
	})
	for ; clients < (OpenFiles().Connections()+1)/2+Clients.Extra(); clients++ {
		Clients.Add(1)
	}
	return clients
}

func TestFiveThousandClientsHaveThreeConnectionsEachUnderALimitOf20000(t *testing.T) {
	if clients := fill(t, 20_000); clients < 15_000 {
		t.Errorf("only %d connections fit", clients)
	}
}

func TestACrowdLeavesPlacesForOthersAndFilesFree(t *testing.T) {
	for _, files := range []Files{1024, 4096, 5000, 8192, 20_000, 65_536} {
		t.Run("", func(t *testing.T) {
			clients := fill(t, files)
			left, all := OpenFiles(), unlent()
			connections := left.Connections() + Clients.Lent()
			if others := connections - clients; others < int(left)/4-2 || left < min(all, 4096) {
				t.Errorf("of %d files, %d clients leave %d, and %d places", files, clients, left, others)
			}
			if free := int(all) - connections - all.Tables(); free < 200 {
				t.Errorf("of %d files, %d are free beside the tables that were open before", files, free)
			}
		})
	}
}
