package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

var servers = []string{"127.0.0.1:7401", "127.0.0.1:7402", "127.0.0.1:7403"}

func ExampleSender() {
	cell, err := client.New(client.Options{Servers: servers})
	if err != nil {
		log.Fatal(err)
	}
	commit := action.Action{Cluster: "eu-1", Version: 1042, PrevVersion: 1039, Body: &action.Unbind{Pod: "pod-17"}}
	if err := commit.Normalize(); err != nil {
		log.Fatal(err)
	}

	sender := cell.NewSender(client.SenderOptions{})
	defer sender.Close()
	err = sender.Add(context.Background(), commit)
	sender.Heartbeat(commit.Cluster, commit.Version)
	if err := errors.Join(err, sender.Flush(context.Background())); err != nil {
		log.Print(err)
	}
}

func ExampleClient_FollowAlerts() {
	cell, err := client.New(client.Options{Servers: servers})
	if err != nil {
		log.Fatal(err)
	}
	query := api.AlertQuery{After: 1200, Generation: new(uint32(7)), AlertFilter: api.AlertFilter{Tenant: "acme"}}
	log.Print(cell.FollowAlerts(context.Background(), query, func(alert api.Alert) error {
		_, err := fmt.Printf("%d %s %q\n", alert.Seq, alert.ID, alert.Summary)
		return err
	}))
}
