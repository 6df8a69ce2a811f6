package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

// The regional workload keeps the fleet twice: in objects with binary values, and in documents with jsonb. The column
// refs holds the indexes of a depot's trucks or of a truck's shipments. It has no index, so an update writes none.
// Every transaction locks trucks in ascending order and then depots, so none deadlocks. A truck's lock protects its
// shipments.
const (
	postgresRegionalSchema = `
CREATE TABLE objects (id int PRIMARY KEY, field bigint, refs int[], value bytea) WITH (fillfactor = 70);
CREATE TABLE documents (id int PRIMARY KEY, refs int[], value jsonb) WITH (fillfactor = 70);
CREATE FUNCTION add_to_member(value jsonb, name text, delta bigint) RETURNS jsonb LANGUAGE sql STABLE
RETURN value || jsonb_build_object(name, (value -> name)::bigint + delta, 'updated', (date_part('epoch', now()) * 1e6)::bigint)`

	// The arguments are the table, and the assignments that add delta to a truck, a shipment and a depot.
	postgresRegionalFunctions = `
CREATE FUNCTION move_shipment_%[1]s(depot int, trucks int[], own_trucks int[], truck_count int, first_truck int, first_shipment int)
RETURNS void AS $$
DECLARE truck record; source int; target int; shipment int; most int := -1; delta bigint;
BEGIN
	FOR truck IN SELECT id, refs FROM %[1]s WHERE id IN (first_truck + trucks[1], first_truck + trucks[2]) ORDER BY id FOR UPDATE LOOP
		IF cardinality(truck.refs) > most THEN
			most := cardinality(truck.refs); source := truck.id; shipment := truck.refs[1];
		END IF;
	END LOOP;
	target := 2 * first_truck + trucks[1] + trucks[2] - source;
	delta := target - source;
	UPDATE %[1]s SET %[3]s WHERE id = first_shipment + shipment RETURNING refs[1] INTO delta;
	UPDATE %[1]s SET %[2]s, refs = refs || shipment WHERE id = target;
	delta := -delta;
	UPDATE %[1]s SET %[2]s, refs = refs[2:] WHERE id = source;
	delta := 1;
	UPDATE %[1]s SET %[4]s WHERE id = depot AND refs @> own_trucks AND cardinality(refs) = truck_count;
	IF NOT FOUND THEN RAISE no_data_found; END IF;
END $$ LANGUAGE plpgsql;
CREATE FUNCTION transfer_truck_%[1]s(depot int, other_depot int) RETURNS void AS $$
DECLARE source record; delta bigint := 1;
BEGIN
	PERFORM FROM %[1]s WHERE id IN (depot, other_depot) ORDER BY id FOR UPDATE;
	SELECT id, refs INTO source FROM %[1]s WHERE id IN (depot, other_depot) ORDER BY cardinality(refs) DESC, id <> depot;
	IF cardinality(source.refs) > 2 THEN
		UPDATE %[1]s SET refs = CASE id WHEN source.id THEN refs[2:] ELSE refs || source.refs[1] END WHERE id IN (depot, other_depot);
	END IF;
	UPDATE %[1]s SET %[4]s WHERE id = depot;
END $$ LANGUAGE plpgsql`

	postgresNoDataFound = "P0002"
)

// listRefs returns the initial column refs of object. A shipment's holds its weight.
func listRefs(size fleet.Fleet, object fleet.Object) []int64 {
	switch object.Kind {
	case fleet.Depot:
		return slices.Collect(size.ListTrucks(object.Index))
	case fleet.Truck:
		return slices.Collect(size.ListInitialShipments(object.Index))
	default:
		return []int64{fleet.GetWeight(object.Index)}
	}
}

// regionalPostgres is PostgreSQL with the regional workload.
type regionalPostgres struct {
	*postgresPeer
	objectRoster, documentRoster *fleet.Roster
}

func (p *regionalPostgres) loadFleet(ctx context.Context) error {
	connection, err := pgx.Connect(ctx, p.getConnectionString())
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	const addToField = "field = field + delta"
	formatAddition := func(name string) string { return "value = add_to_member(value, '" + name + "', delta)" }
	_, err = connection.Exec(ctx, strings.Join([]string{
		postgresRegionalSchema,
		fmt.Sprintf(postgresRegionalFunctions, "objects", addToField, addToField, addToField),
		fmt.Sprintf(postgresRegionalFunctions, "documents", formatAddition("weight"), formatAddition("truck"), formatAddition("commits")),
	}, ";"))
	if err != nil {
		return err
	}
	size := p.settings.fleet
	rows := pgx.CopyFromSlice(int(size.CountObjects()), func(id int) ([]any, error) {
		object := size.GetObject(int64(id))
		field := size.GetInitialField(object)
		return []any{id, field, listRefs(size, object), fleet.NewValue(object.Kind, field)}, nil
	})
	if _, err := connection.CopyFrom(ctx, pgx.Identifier{"objects"}, []string{"id", "field", "refs", "value"}, rows); err != nil {
		return err
	}
	if _, err = connection.Exec(ctx, "INSERT INTO documents SELECT id, refs, encode(value, 'escape')::jsonb FROM objects"); err == nil {
		_, err = connection.Exec(ctx, "VACUUM ANALYZE objects, documents")
	}
	return err
}

// tallyFleet verifies the documents, and returns the tally of the objects with the commits of both tables.
func (p *regionalPostgres) tallyFleet(ctx context.Context) (fleet.Tally, error) {
	objects, objectErr := p.postgresPeer.tallyFleet(ctx)
	documents, documentErr := p.tallyRows(ctx,
		"SELECT id, coalesce(value -> 'truck', value -> 'weight', value -> 'commits')::bigint FROM documents")
	objects.DepotCommits += documents.DepotCommits
	return objects, errors.Join(objectErr, documentErr, documents.Verify(p.settings.fleet))
}

func (p *regionalPostgres) openSession(ctx context.Context, _ int, idiom string) (session, error) {
	connection, err := pgx.Connect(ctx, p.getConnectionString())
	s := &regionalSession{
		postgresSession: postgresSession{connection: connection, fleet: p.settings.fleet, idiom: idiom},
		table:           "objects", roster: p.objectRoster, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	if idiom == idiomJSONProcedure {
		s.table, s.roster = "documents", p.documentRoster
	}
	return s, err
}

type regionalSession struct {
	postgresSession
	table  string
	roster *fleet.Roster
	random *rand.Rand
}

var regionalDefaults = bench.NewOptions(bench.Regional)

func (s *regionalSession) attemptReassignment(ctx context.Context, choice fleet.Reassignment) error {
	depot, otherDepot := choice.Depot, s.fleet.ChooseOtherDepot(s.random, choice.Depot)
	if s.random.Float64() < regionalDefaults.TruckTransferFraction {
		_, err := s.connection.Exec(ctx, "SELECT transfer_truck_"+s.table+"($1, $2)", depot, otherDepot)
		return err
	}
	depots, ownTruckCount := [2]int64{depot, depot}, 2
	if s.random.Float64() < regionalDefaults.TransferFraction {
		depots[1], ownTruckCount = otherDepot, 1
	}
	trucks := s.roster.ChooseTrucks(s.random, depots)
	if s.idiom != idiomRowLocks {
		return s.callProcedure(ctx, depot, trucks, trucks[:ownTruckCount])
	}
	err := s.moveWithRowLocks(ctx, depot, trucks, trucks[:ownTruckCount])
	if err != nil && s.connection.PgConn().TxStatus() != 'I' {
		_, _ = s.connection.Exec(ctx, "ROLLBACK") // a broken connection fails the next attempt
	}
	return err
}

func (s *regionalSession) getFirstID(kind fleet.Kind) int64 {
	return s.fleet.GetID(fleet.Object{Kind: kind})
}

// callProcedure corrects the roster and returns errConflict, unless depot has ownTrucks.
func (s *regionalSession) callProcedure(ctx context.Context, depot int64, trucks [2]int64, ownTrucks []int64) error {
	_, err := s.connection.Exec(ctx, "SELECT move_shipment_"+s.table+"($1, $2, $3, $4, $5, $6)",
		depot, trucks[:], ownTrucks, s.roster.CountTrucks(depot), s.getFirstID(fleet.Truck), s.getFirstID(fleet.Shipment))
	if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != postgresNoDataFound {
		return err
	}
	var currentTrucks []int64
	if err := s.connection.QueryRow(ctx, "SELECT refs FROM "+s.table+" WHERE id = $1", depot).Scan(&currentTrucks); err != nil {
		return err
	}
	s.roster.SetTrucks(depot, currentTrucks)
	return errConflict
}

type objectRow struct {
	id, field int64
	refs      []int64
	value     []byte
}

func (r *objectRow) queueRead(batch *pgx.Batch, condition string, arguments ...any) {
	batch.Queue("SELECT id, field, refs, value FROM objects WHERE "+condition, arguments...).QueryRow(func(row pgx.Row) error {
		return row.Scan(&r.id, &r.field, &r.refs, &r.value)
	})
}

func (r *objectRow) queueAddition(batch *pgx.Batch, delta int64, refs []int64) {
	batch.Queue("UPDATE objects SET field = $2, refs = $3, value = $4 WHERE id = $1",
		r.id, r.field+delta, refs, fleet.EditValue(r.value, r.field+delta, time.Now()))
}

// moveWithRowLocks reads all four rows in one round trip, and writes them and commits in another.
func (s *regionalSession) moveWithRowLocks(ctx context.Context, depot int64, trucks [2]int64, ownTrucks []int64) error {
	var source, target, shipment, depotRow objectRow
	reads, firstTruck := &pgx.Batch{}, s.getFirstID(fleet.Truck)
	lowID, highID := firstTruck+min(trucks[0], trucks[1]), firstTruck+max(trucks[0], trucks[1])
	reads.Queue("BEGIN")
	source.queueRead(reads, "id = $1 FOR UPDATE", lowID)
	target.queueRead(reads, "id = $1 FOR UPDATE", highID)
	shipment.queueRead(reads, "id = $3 + (SELECT refs[1] FROM objects WHERE id IN ($1, $2) ORDER BY cardinality(refs) DESC, id LIMIT 1)",
		lowID, highID, s.getFirstID(fleet.Shipment))
	depotRow.queueRead(reads, "id = $1 FOR UPDATE", depot)
	if err := s.connection.SendBatch(ctx, reads).Close(); err != nil {
		return err
	}
	isMissing := func(truck int64) bool { return !slices.Contains(depotRow.refs, truck) }
	if len(depotRow.refs) != s.roster.CountTrucks(depot) || slices.ContainsFunc(ownTrucks, isMissing) {
		s.roster.SetTrucks(depot, depotRow.refs)
		return errConflict
	}
	if len(source.refs) < len(target.refs) {
		source, target = target, source
	}
	writes, weight := &pgx.Batch{}, shipment.refs[0]
	shipment.queueAddition(writes, target.id-source.id, shipment.refs)
	target.queueAddition(writes, weight, append(target.refs, source.refs[0]))
	source.queueAddition(writes, -weight, source.refs[1:])
	depotRow.queueAddition(writes, 1, depotRow.refs)
	writes.Queue("COMMIT")
	return s.connection.SendBatch(ctx, writes).Close()
}
