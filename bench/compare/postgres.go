package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

// The ways to use PostgreSQL.
const (
	idiomRowLocks      = "row locks"
	idiomSerializable  = "serializable"
	idiomProcedure     = "procedure"
	idiomJSONProcedure = "JSON procedure"
)

// A commit is synced on the primary and two of four standbys: three of five, as in qgraph and etcd.
const postgresConfiguration = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 600
shared_buffers = 2GB
max_wal_size = 8GB
wal_keep_size = 2GB
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 2 (m1, m2, m3, m4)'
plan_cache_mode = force_generic_plan
jit = off
log_min_messages = fatal
`

// The column field is the object's field in a form that SQL can follow and add to. Both idioms that
// lock do so in descending order of id, which cannot deadlock and takes the depot last.
const (
	postgresSchema = `
CREATE TABLE objects (id int PRIMARY KEY, field bigint, value bytea) WITH (fillfactor = 70);
CREATE FUNCTION reassign(shipment int, depot int, truck_offset int, weight int, first_truck int, truck_count int) RETURNS void AS $$
DECLARE old_truck int; new_truck int;
BEGIN
	UPDATE objects SET field = (field + truck_offset) % truck_count WHERE id = shipment RETURNING field INTO new_truck;
	old_truck := (new_truck - truck_offset + truck_count) % truck_count;
	UPDATE objects SET field = field + weight * sign(new_truck - old_truck)::int WHERE id = first_truck + greatest(old_truck, new_truck);
	UPDATE objects SET field = field - weight * sign(new_truck - old_truck)::int WHERE id = first_truck + least(old_truck, new_truck);
	UPDATE objects SET field = field + 1 WHERE id = depot;
END $$ LANGUAGE plpgsql`
	postgresRead = `SELECT id, field, value FROM objects WHERE id = ANY (
	(SELECT ARRAY[id, $2::int, $4::int + field::int, $4 + (field::int + $3::int) % $5::int] FROM objects WHERE id = $1)::int[])`
)

type postgresPeer struct {
	processGroup
	settings *settings
}

func startPostgres(ctx context.Context, settings *settings, directory string) (system, error) {
	// SIGQUIT makes the postmaster end its children without a checkpoint.
	p := &postgresPeer{processGroup{cpus: settings.serverCPUs, directory: directory, stopSignal: syscall.SIGQUIT}, settings}
	if settings.workload == bench.Regional {
		return startPeer(ctx, settings, &regionalPostgres{p, settings.fleet.NewRoster(), settings.fleet.NewRoster()})
	}
	return startPeer(ctx, settings, p)
}

// dropPrivileges selects the user "nobody" for the servers, because PostgreSQL refuses to run as root.
func (p *postgresPeer) dropPrivileges() error {
	if os.Geteuid() != 0 {
		return nil
	}
	account, err := user.Lookup("nobody")
	if err != nil {
		return err
	}
	userID, userErr := strconv.Atoi(account.Uid)
	groupID, groupErr := strconv.Atoi(account.Gid)
	p.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	return errors.Join(userErr, groupErr, os.Chown(p.directory, userID, groupID))
}

func (p *postgresPeer) getProgram(name string) string {
	return filepath.Join(p.settings.postgresDirectory, name)
}

func (p *postgresPeer) getConnectionString() string {
	return fmt.Sprintf("host=127.0.0.1 port=%d user=postgres sslmode=disable", p.settings.basePort)
}

func (p *postgresPeer) startMembers(ctx context.Context) error {
	if err := p.dropPrivileges(); err != nil {
		return err
	}
	if err := p.runTool(ctx, p.getProgram("initdb"), "-D", "m0", "-U", "postgres", "-A", "trust", "--locale", "C", "--no-sync"); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(p.directory, "m0", "postgresql.auto.conf"), []byte(postgresConfiguration), 0o600); err != nil {
		return err
	}
	for member := range memberCount {
		name, port := fmt.Sprint("m", member), strconv.Itoa(p.settings.basePort+member)
		if member > 0 {
			source := p.getConnectionString() + " application_name=" + name
			if err := p.runTool(ctx, p.getProgram("pg_basebackup"), "-D", name, "-R", "-c", "fast", "--no-sync", "-d", source); err != nil {
				return err
			}
		}
		if err := p.startServer(p.getProgram("postgres"), "-D", name, "-p", port); err != nil {
			return err
		}
		err := retryUntilSuccess(ctx, func(ctx context.Context) error {
			return p.runTool(ctx, p.getProgram("pg_isready"), "-U", "postgres", "-h", "127.0.0.1", "-p", port)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *postgresPeer) loadFleet(ctx context.Context) error {
	connection, err := pgx.Connect(ctx, p.getConnectionString())
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	if _, err := connection.Exec(ctx, postgresSchema); err != nil {
		return err
	}
	size := p.settings.fleet
	rows := pgx.CopyFromSlice(int(size.CountObjects()), func(id int) ([]any, error) {
		object := size.GetObject(int64(id))
		field := size.GetInitialField(object)
		return []any{id, field, fleet.NewValue(object.Kind, field)}, nil
	})
	if _, err := connection.CopyFrom(ctx, pgx.Identifier{"objects"}, []string{"id", "field", "value"}, rows); err != nil {
		return err
	}
	_, err = connection.Exec(ctx, "VACUUM ANALYZE objects")
	return err
}

func (p *postgresPeer) tallyFleet(ctx context.Context) (fleet.Tally, error) {
	return p.tallyRows(ctx, "SELECT id, field FROM objects")
}

// tallyRows tallies the ID and the field that query returns for each object.
func (p *postgresPeer) tallyRows(ctx context.Context, query string) (tally fleet.Tally, err error) {
	connection, err := pgx.Connect(ctx, p.getConnectionString())
	if err != nil {
		return tally, err
	}
	defer func() { _ = connection.Close(ctx) }()
	var id, field int64
	rows, _ := connection.Query(ctx, query) // ForEachRow returns the error
	_, err = pgx.ForEachRow(rows, []any{&id, &field}, func() error {
		tally.AddObject(p.settings.fleet.GetObject(id), field)
		return nil
	})
	return tally, err
}

func (p *postgresPeer) openSession(ctx context.Context, _ int, idiom string) (session, error) {
	connection, err := pgx.Connect(ctx, p.getConnectionString())
	return &postgresSession{connection: connection, fleet: p.settings.fleet, idiom: idiom}, err
}

// postgresSession is one connection. pgx prepares each statement on first use.
type postgresSession struct {
	connection *pgx.Conn
	fleet      fleet.Fleet
	idiom      string
}

func (s *postgresSession) close() { _ = s.connection.Close(context.Background()) }

func (s *postgresSession) attemptReassignment(ctx context.Context, choice fleet.Reassignment) error {
	shipment, firstTruck := s.fleet.GetID(fleet.Object{Kind: fleet.Shipment, Index: choice.Shipment}), s.fleet.GetID(fleet.Object{Kind: fleet.Truck})
	if s.idiom == idiomProcedure {
		_, err := s.connection.Exec(ctx, "SELECT reassign($1, $2, $3, $4, $5, $6)",
			shipment, choice.Depot, choice.GetTruckOffset(), fleet.GetWeight(choice.Shipment), firstTruck, s.fleet.Trucks)
		return err
	}
	values, err := s.readValues(ctx, shipment, choice.Depot, choice.GetTruckOffset(), firstTruck, s.fleet.Trucks)
	if err == nil {
		err = s.writeValues(ctx, choice, values[shipment], values)
	}
	if err != nil && s.connection.PgConn().TxStatus() != 'I' {
		_, _ = s.connection.Exec(ctx, "ROLLBACK") // a broken connection fails the next attempt
	}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && (failure.Code == "40001" || failure.Code == "40P01") {
		return errConflict
	}
	return err
}

// readValues begins the transaction and reads all four rows in one round trip.
func (s *postgresSession) readValues(ctx context.Context, arguments ...any) (map[int64][]byte, error) {
	begin, query := "BEGIN ISOLATION LEVEL SERIALIZABLE", postgresRead
	if s.idiom == idiomRowLocks {
		begin, query = "BEGIN", postgresRead+" ORDER BY id DESC FOR UPDATE"
	}
	values, batch := make(map[int64][]byte, 4), &pgx.Batch{}
	batch.Queue(begin)
	batch.Queue(query, arguments...).Query(func(rows pgx.Rows) error {
		var id, field int64
		var value []byte
		_, err := pgx.ForEachRow(rows, []any{&id, &field, &value}, func() error {
			values[id] = fleet.EditValue(value, field, time.Time{})
			return nil
		})
		return err
	})
	return values, s.connection.SendBatch(ctx, batch).Close()
}

// writeValues updates the rows and commits in one round trip.
func (s *postgresSession) writeValues(ctx context.Context, choice fleet.Reassignment, shipmentValue []byte, values map[int64][]byte) error {
	objects, err := s.fleet.ListObjects(choice, shipmentValue)
	if err != nil {
		return err
	}
	var read [4][]byte
	for index, object := range objects {
		if read[index] = values[s.fleet.GetID(object)]; read[index] == nil {
			return errConflict // the shipment moved while the query waited for its lock
		}
	}
	written, err := fleet.Apply(objects, read)
	if err != nil {
		return err
	}
	order := [...]int{fleet.ShipmentIndex, fleet.OldTruckIndex, fleet.NewTruckIndex, fleet.DepotIndex}
	if objects[fleet.OldTruckIndex].Index < objects[fleet.NewTruckIndex].Index {
		order[1], order[2] = order[2], order[1]
	}
	batch := &pgx.Batch{}
	for _, index := range order {
		field, _ := fleet.ParseField(written[index]) // Apply has parsed it
		batch.Queue("UPDATE objects SET field = $2, value = $3 WHERE id = $1", s.fleet.GetID(objects[index]), field, written[index])
	}
	batch.Queue("COMMIT")
	return s.connection.SendBatch(ctx, batch).Close()
}
