package audit

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxListedElements keeps a layout's shards, for example, out of a record.
const maxListedElements = 16

// Action describes an administrative request.
type Action struct{ Name, Arguments string }

// IsAuditedRequest reports whether request belongs in the log. Of a server's requests, only those that a command
// sends do. Of a client's, all do that change something, so a kind that is added later is logged by default.
func IsAuditedRequest(request *wire.AdminRequest, isFromServer bool) bool {
	functions := request.Functions
	if request.Init != nil || request.Join != nil || len(request.Drain)+len(request.Undrain) > 0 || request.Forget != "" || request.PreferZones != nil ||
		request.Restore != nil || request.Promote != nil || request.ChangeRevocation != nil || request.ChangeRole != nil || request.SetChangeRetention != nil ||
		functions.GetDeploy() != nil || functions.GetRemove() != "" {
		return true
	}
	if isFromServer {
		return false
	}
	remainder := request.CloneVT()
	remainder.GetLayout, remainder.GetStatus, remainder.WithShardBytes, remainder.GetWallTime = false, false, false, false
	remainder.StartDigest, remainder.GetDigest, remainder.IsLinearizable, remainder.GetMetadataVersion = nil, nil, false, false
	if functions.GetList() || functions.GetFindModule() != "" {
		remainder.Functions = nil
	}
	return remainder.SizeVT() > 0
}

// DescribeRequest names an Action after the fields that request has.
func DescribeRequest(request proto.Message) Action {
	var names []string
	for _, field := range listSetFields(request.ProtoReflect()) {
		names = append(names, string(field.Name()))
	}
	return Action{Name: strings.Join(names, ","), Arguments: formatMessage(request.ProtoReflect())}
}

func listSetFields(message protoreflect.Message) (fields []protoreflect.FieldDescriptor) {
	message.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		fields = append(fields, field)
		return true
	})
	slices.SortFunc(fields, func(a, b protoreflect.FieldDescriptor) int { return a.Index() - b.Index() })
	return fields
}

// formatMessage is like the text format, but gives only the size of bytes, maps and long lists.
func formatMessage(message protoreflect.Message) string {
	var members []string
	for _, field := range listSetFields(message) {
		var elements []string
		switch value := message.Get(field); {
		case field.IsMap():
			elements = []string{fmt.Sprintf("(%d entries)", value.Map().Len())}
		case !field.IsList():
			elements = []string{formatValue(field, value)}
		case value.List().Len() > maxListedElements:
			elements = []string{fmt.Sprintf("(%d elements)", value.List().Len())}
		default:
			for index := range value.List().Len() {
				elements = append(elements, formatValue(field, value.List().Get(index)))
			}
		}
		members = append(members, fmt.Sprintf("%s:%s", field.Name(), strings.Join(elements, ",")))
	}
	return strings.Join(members, " ")
}

func formatValue(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return "{" + formatMessage(value.Message()) + "}"
	case protoreflect.BytesKind:
		return fmt.Sprintf("(%d bytes)", len(value.Bytes()))
	case protoreflect.StringKind:
		return fmt.Sprintf("%q", value.String())
	case protoreflect.EnumKind:
		if known := field.Enum().Values().ByNumber(value.Enum()); known != nil {
			return string(known.Name())
		}
	}
	return value.String()
}
