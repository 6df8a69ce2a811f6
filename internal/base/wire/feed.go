package wire

import (
	"cmp"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// Limits of the change feed.
const (
	MaxFeedPrefixes    = 64
	MaxAnnotationBytes = 1 << 10
	MaxFeedPartitions  = 256
	MaxFeedWait        = 20 * time.Second
	MaxLease           = time.Hour
	MaxConsumerCount   = 256

	DefaultLease          = 30 * time.Second
	DefaultReceiveLimit   = 100
	DefaultRetentionAge   = 72 * time.Hour
	DefaultRetentionBytes = 16 << 30

	MaxRetentionAge   = 31 * 24 * time.Hour
	MinRetentionAge   = time.Second
	MinRetentionBytes = 1 << 20
)

// maxFeedRequestBytes bounds what a waiting request holds. It has room for MaxFeedPrefixes of the longest prefixes, and as many excluded ones.
const maxFeedRequestBytes = 3 * MaxFeedPrefixes * keyspace.MaxKeyBytes

// AnonymousPrincipal is the name of every client of a cluster that runs without TLS.
const AnonymousPrincipal = "-"

var consumerNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// GetConsumerName returns the name of the consumer that r uses or changes, or "".
func (r *FeedRequest) GetConsumerName() string {
	return cmp.Or(r.Receive.GetConsumer(), r.Settle.GetConsumer(), r.PutConsumer.GetConsumer().GetName(), r.DeleteConsumer)
}

// GetWait returns how long r may wait for a transaction.
func (r *FeedRequest) GetWait() time.Duration {
	return min(time.Duration(max(r.Read.GetWaitMs(), r.Receive.GetWaitMs()))*time.Millisecond, MaxFeedWait)
}

// CountPartitions returns 1 for a consumer without partitions.
func (c *Consumer) CountPartitions() int {
	return int(min(max(c.PartitionCount, 1), MaxFeedPartitions))
}

// NeedsVersion3 reports whether r has a field that a server of cluster version 2 would ignore.
func (r *FeedRequest) NeedsVersion3() bool {
	read, consumer := r.Read, r.PutConsumer.GetConsumer()
	return consumer.GetPartitionCount() > 1 || len(consumer.GetExcludedPrefixes()) > 0 ||
		read.GetPartitionCount() > 1 || read.GetThrough() != "" || len(read.GetExcludedPrefixes()) > 0 || read.GetKey() != "" || read.GetSinceUs() != 0
}

// FeedNeedsVersion3 refuses a request for which NeedsVersion3 is true.
var FeedNeedsVersion3 = &Failure{
	Code: Code_CODE_INVALID, Message: "partitions and the selection of changes by key, time or excluded prefix need cluster version 3; finish the upgrade first",
}

// CheckAnnotation returns the reason why annotation is malformed or too large, or nil.
func CheckAnnotation(annotation string) *Failure {
	if annotation == "" {
		return nil
	}
	var c checker
	c.checkAnnotation(annotation)
	return c.failure
}

func (c *checker) checkAnnotation(annotation string) {
	c.checkLimit("annotation size in bytes", len(annotation), MaxAnnotationBytes)
	c.require(utf8.ValidString(annotation), "annotation is not valid UTF-8")
}

func (c *checker) checkFeedRead(read *ReadFeedRequest) {
	c.checkLimit("count of partitions", int(read.PartitionCount), MaxFeedPartitions)
	c.require(read.PartitionIndex < max(read.PartitionCount, 1), "index of the partition must be below the count of partitions")
	c.checkLimit("key size in bytes", len(read.Key), keyspace.MaxKeyBytes)
	c.require(utf8.ValidString(read.Key) && !strings.HasPrefix(read.Key, keyspace.SystemPrefix), "key is not valid UTF-8, or starts with a zero byte")
	c.require(read.Key == "" || read.PartitionCount <= 1, "a read of one key's changes cannot have partitions")
	c.require(read.SinceUs >= 0, "time of the first change is before 1970")
}

func (c *checker) checkFeed(request *FeedRequest) {
	operationCount := 0
	for _, isSet := range []bool{
		request.GetRead() != nil, request.GetReceive() != nil, request.GetSettle() != nil, request.GetPutConsumer() != nil,
		request.GetDeleteConsumer() != "", request.GetListConsumers(),
	} {
		if isSet {
			operationCount++
		}
	}
	if c.require(operationCount == 1, "feed request must have exactly one operation, with its consumer's name"); c.failure != nil {
		return
	}
	c.require(request.Read != nil || request.ListConsumers || consumerNamePattern.MatchString(request.GetConsumerName()),
		"consumer name must have 1 to 64 letters, digits and the characters . _ -, and start with a letter or digit")
	c.require(request.Receive == nil || request.Receive.Receipt != 0, "receive request has no receipt")
	if settle := request.Settle; settle != nil {
		c.require(settle.Settlement != 0 && Settlement_name[int32(settle.Settlement)] != "", "settle request has no known settlement")
		renewsByReceipt := settle.Settlement == Settlement_SETTLEMENT_RENEW && settle.Receipt != 0
		c.require(settle.Lease != 0 || settle.Settlement == Settlement_SETTLEMENT_RELEASE || renewsByReceipt, "settle request names no lease")
	}
	if request.Read != nil {
		c.checkFeedRead(request.Read)
	}
	c.checkLimit("feed request size in bytes", request.SizeVT(), maxFeedRequestBytes)
	c.checkLimit("lease in milliseconds", int(request.Receive.GetLeaseMs()), int(MaxLease.Milliseconds()))
	consumer := request.PutConsumer.GetConsumer()
	c.require(request.Receive.GetRange() == nil, "only servers set the range of a receive request")
	c.checkLimit("count of partitions", int(consumer.GetPartitionCount()), MaxFeedPartitions)
	c.require(consumer.GetPartitionCount() <= 1 || !consumer.GetIsShared(), "a consumer cannot be both shared and partitioned")
	c.require(len(consumer.GetOwner()) <= 64 && utf8.ValidString(consumer.GetOwner()), "owner is not the name of a principal")
	c.checkFeedPrefixes(request.Read.GetPrefixes(), request.Read.GetExcludedPrefixes(), consumer.GetPrefixes(), consumer.GetExcludedPrefixes())
}

func (c *checker) checkFeedPrefixes(lists ...[]string) {
	for _, prefixes := range lists {
		c.checkLimit("count of prefixes", len(prefixes), MaxFeedPrefixes)
		for _, prefix := range prefixes {
			c.checkLimit("prefix size in bytes", len(prefix), keyspace.MaxKeyBytes)
			c.require(utf8.ValidString(prefix) && !strings.HasPrefix(prefix, keyspace.SystemPrefix), "prefix is not valid UTF-8, or starts with a zero byte")
		}
	}
}
