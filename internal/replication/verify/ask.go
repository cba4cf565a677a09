package verify

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// Ask has the shard's head compare its replicas. url is that of Path on the head.
func Ask(ctx context.Context, client *http.Client, url string, shard cluster.ShardID) (result Result, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("%s?shard=%d", url, shard), nil)
	if err != nil {
		return result, err
	}
	body, err := transport.Fetch(client, req)
	if err != nil {
		return result, err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(&result)
	return result, err
}
