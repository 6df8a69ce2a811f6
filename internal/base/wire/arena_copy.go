package wire

// CopyPrepare returns a copy of original whose lists, Part, reads, writes and adds are in a.
func (a *Arena) CopyPrepare(original *Prepare) *Prepare {
	prepare := a.prepares.copyOne(original)
	prepare.Participants, prepare.Part = a.numbers.copyAll(original.Participants), a.CopyPart(original.Part)
	return prepare
}

// CopyPart returns a copy of original, which may be nil, whose reads, writes and adds are in a. It shares what those
// refer to, and its calls, none of which an Arena ever owns.
func (a *Arena) CopyPart(original *Part) *Part {
	if original == nil {
		return nil
	}
	part := a.parts.messages.copyOne(original)
	part.Reads, part.Writes, part.Adds = a.reads.copyAll(original.Reads), a.writes.copyAll(original.Writes), a.adds.copyAll(original.Adds)
	part.Ranges = nil
	for _, scanned := range original.Ranges {
		part.Ranges = append(part.Ranges, scanned.CloneVT())
	}
	return part
}

// CopyShardRequest returns a copy of original whose Read and Validate are in a. Its other messages are clones.
func (a *Arena) CopyShardRequest(original *ShardRequest) *ShardRequest {
	request := a.shardRequests.copyOne(original)
	request.Read, request.Validate = a.copyRead(original.Read), a.CopyPart(original.Validate)
	request.Scan, request.Lock, request.Usage = original.Scan.CloneVT(), original.Lock.CloneVT(), original.Usage.CloneVT()
	request.Catalog, request.Measure = original.Catalog.CloneVT(), original.Measure.CloneVT()
	request.View, request.UnchangedSince = original.View.CloneVT(), original.UnchangedSince.CloneVT()
	return request
}

func (a *Arena) copyRead(original *ReadRequest) *ReadRequest {
	if original == nil {
		return nil
	}
	read := &a.readRequests.takeOne().read
	assign(read, original)
	read.Keys, read.Counters = a.strings.copyAll(original.Keys), a.strings.copyAll(original.Counters)
	read.ReferentLabels, read.ReferentPositions = a.strings.copyAll(original.ReferentLabels), a.numbers.copyAll(original.ReferentPositions)
	read.Locations = a.numbers.copyAll(original.Locations)
	return read
}

// assign makes a shallow copy of a message. The state that the protobuf library keeps in one depends only on its type.
func assign[T any](target, original *T) { *target = *original }
