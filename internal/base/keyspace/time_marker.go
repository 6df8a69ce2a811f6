package keyspace

// TimeMarkerKey is the key of the object whose changes date the change feed.
const TimeMarkerKey = SystemPrefix + "time-marker"
