// The driver for go-redis. tests/clients/driver.py describes the protocol.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"
)

func connect(library, address string) redis.UniversalClient {
	if strings.HasSuffix(library, "/standalone") {
		return redis.NewClient(&redis.Options{Addr: address})
	}
	return redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}})
}

func getReply(command *redis.Cmd) (any, error) {
	if command.Err() == redis.Nil {
		return nil, nil
	}
	return command.Result()
}

func sendPipeline(ctx context.Context, client redis.UniversalClient, commands [][]any) (any, error) {
	pipeline := client.Pipeline()
	for _, command := range commands {
		pipeline.Do(ctx, command...)
	}
	results, err := pipeline.Exec(ctx)
	if err != nil && err != redis.Nil {
		return nil, err
	}
	replies := make([]any, len(results))
	for index, result := range results {
		if replies[index], err = getReply(result.(*redis.Cmd)); err != nil {
			return nil, err
		}
	}
	return replies, nil
}

func scanKeys(ctx context.Context, client redis.UniversalClient, pattern string) (keys []string, err error) {
	keys = []string{}
	var mutex sync.Mutex
	scanNode := func(ctx context.Context, node *redis.Client) error {
		iterator := node.Scan(ctx, 0, pattern, 0).Iterator()
		for iterator.Next(ctx) {
			mutex.Lock()
			keys = append(keys, iterator.Val())
			mutex.Unlock()
		}
		return iterator.Err()
	}
	if cluster, isCluster := client.(*redis.ClusterClient); isCluster {
		err = cluster.ForEachMaster(ctx, scanNode)
	} else {
		err = scanNode(ctx, client.(*redis.Client))
	}
	return keys, err
}

func runMode(ctx context.Context, client redis.UniversalClient, mode string, commands [][]any) (any, error) {
	switch mode {
	case "command":
		return getReply(client.Do(ctx, commands[0]...))
	case "background":
		go client.Do(ctx, commands[0]...)
		return nil, nil
	case "pipeline", "fetch":
		return sendPipeline(ctx, client, commands)
	case "scan":
		return scanKeys(ctx, client, commands[0][0].(string))
	}
	return nil, fmt.Errorf("unknown mode %q", mode)
}

func main() {
	client := connect(os.Args[1], "127.0.0.1:"+os.Args[2])
	decoder, encoder := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for decoder.More() {
		var mode string
		var commands [][]any
		if err := decoder.Decode(&[]any{&mode, &commands}); err != nil {
			log.Fatal(err)
		}
		reply, err := runMode(context.Background(), client, mode, commands)
		response := map[string]any{"reply": reply}
		if err != nil {
			response = map[string]any{"error": err.Error()}
		}
		if err := encoder.Encode(response); err != nil {
			log.Fatal(err)
		}
	}
}
