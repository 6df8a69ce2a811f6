package index

import (
	"fmt"
	"math"
	"time"
)

// ConvertLifetime returns wire.IndexDefinition.ExpireAfterSeconds. It rounds up, so that nothing expires early.
func ConvertLifetime(lifetime time.Duration) (*uint32, error) {
	const maxLifetime = math.MaxUint32 * time.Second
	if lifetime < 0 || lifetime > maxLifetime {
		return nil, fmt.Errorf("the time until expiry is %v, expected 0 to %v", lifetime, maxLifetime)
	}
	return new(uint32((lifetime + time.Second - 1) / time.Second)), nil
}

// firstExpiringTime is above the zero time of Go and .NET, which means "unset", in any zone and with any usual lifetime added.
var firstExpiringTime = time.Date(1000, time.January, 1, 0, 0, 0, 0, time.UTC)

// EncodeExpiredRange returns the sort keys [start, end) of the objects that have expired by now. It omits null
// and unset times.
func (x *Index) EncodeExpiredRange(now time.Time) (start, end string) {
	return encodeInstant(firstExpiringTime), encodeInstant(now.Add(-time.Duration(x.Definition.GetExpireAfterSeconds()) * time.Second))
}
