package qgraph_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/dalmoor-freight/qgraph"
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// connect returns a client, and writes each key of values.
func connect(ctx context.Context, values map[string]string) *qgraph.Client {
	client, err := qgraph.Connect(ctx, qgraph.Config{Addresses: addresses})
	check(err)
	check(client.Update(ctx, func(tx *qgraph.Tx) (err error) {
		for key, value := range values {
			err = errors.Join(err, tx.Delete(key), tx.Put(key, []byte(value)))
		}
		return err
	}))
	return client
}

func Example() {
	ctx := context.Background()
	client := connect(ctx, map[string]string{"truck/2": "Volvo FH", "shipment/9": "steel coils"})
	defer func() { check(client.Close()) }()

	check(client.Update(ctx, func(tx *qgraph.Tx) error {
		truck, err := tx.Get("truck/2")
		if err != nil {
			return err
		}
		return tx.Put(truck.Key, truck.Value, append(truck.Refs, qgraph.Ref{Label: "load", Key: "shipment/9"})...)
	}))

	var objects []qgraph.Object
	check(client.View(ctx, func(tx *qgraph.Tx) (err error) {
		objects, err = tx.Traverse(qgraph.Traversal{Roots: []string{"truck/2"}, Depth: 1})
		return err
	}))
	fmt.Printf("%s carries %s\n", objects[0].Value, objects[1].Value)
	// Output: Volvo FH carries steel coils
}

func ExampleTx_Add() {
	ctx := context.Background()
	client := connect(ctx, map[string]string{"depot/7": "Leeds"})
	defer func() { check(client.Close()) }()

	for range 3 {
		err := client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Add("depot/7", "pallets", 40, qgraph.Max(100)) })
		fmt.Println("full:", errors.Is(err, qgraph.ErrBound))
	}
	// Output:
	// full: false
	// full: false
	// full: true
}

func ExampleTx_Query() {
	ctx := context.Background()
	client := connect(ctx, map[string]string{"parcel/1": `{"kg": 30}`, "parcel/2": `{"kg": 2}`, "parcel/3": `{"kg": 45}`})
	defer func() { check(client.Close()) }()
	check(client.CreateIndex(ctx, qgraph.Index{Name: "by-weight", Prefix: "parcel/", Fields: []string{"kg"}}))

	// The parcels of 10 kg or more, heaviest first.
	var page qgraph.Page
	check(client.View(ctx, func(tx *qgraph.Tx) (err error) {
		page, err = tx.Query(qgraph.Query{Index: "by-weight", Start: 10, Reverse: true, Limit: 20})
		return err
	}))
	fmt.Println(page.Keys)
	// Output: [parcel/3 parcel/1]
}

func ExampleTx_Wait() {
	ctx := context.Background()
	client := connect(ctx, map[string]string{"unassigned/{leeds}/1": "timber"})
	defer func() { check(client.Close()) }()

	// Take the first unassigned load, or wait until there is one.
	var load qgraph.Object
	check(client.Update(ctx, func(tx *qgraph.Tx) error {
		loads, err := tx.Scan("unassigned/{leeds}/", qgraph.ScanOptions{Limit: 1})
		if err != nil {
			return err
		}
		if len(loads) == 0 {
			return tx.Wait()
		}
		load = loads[0]
		return tx.Delete(load.Key)
	}))
	fmt.Printf("%s\n", load.Value)
	// Output: timber
}

func ExampleClient_Resolve() {
	ctx := context.Background()
	client := connect(ctx, nil)
	defer func() { check(client.Close()) }()

	err := client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Put("shipment/10", []byte("grain")) })
	committed := err == nil
	if pending, isPending := errors.AsType[*qgraph.PendingError](err); isPending {
		committed, err = client.Resolve(context.WithoutCancel(ctx), pending.Attempt)
	}
	fmt.Println(committed, err)
	// Output: true <nil>
}

func ExampleClient_Watch() {
	ctx := context.Background()
	client := connect(ctx, map[string]string{"truck/3": "loaded", "truck/4": "empty"})
	defer func() { check(client.Close()) }()

	watcher, err := client.Watch(ctx, qgraph.WatchOptions{Keys: []string{"truck/3", "truck/4"}})
	check(err)
	defer func() { check(watcher.Close()) }()
	printNextFrame := func() {
		frame, err := watcher.Next(ctx)
		check(err)
		for _, object := range frame.Objects {
			fmt.Printf("%s: %s\n", object.Key, object.Value)
		}
	}

	printNextFrame()
	check(client.Update(ctx, func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put("truck/3", []byte("empty")), tx.Put("truck/4", []byte("loaded")))
	}))
	printNextFrame()
	// Output:
	// truck/3: loaded
	// truck/4: empty
	// truck/3: empty
	// truck/4: loaded
}
