package wire

// GroupRefusalMessage is the message of NewGroupRefusal.
const GroupRefusalMessage = "objects cannot have groups until every server has been upgraded"

// NewGroupRefusal returns the response to a commit that sets a group before the cluster has Version2.
func NewGroupRefusal() *Response {
	return &Response{Failure: NewFailure(Code_CODE_UNAVAILABLE, GroupRefusalMessage)}
}
