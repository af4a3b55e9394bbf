package state

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/timbrel-animation/cowstore/internal/base/protocodec"
	_ "github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
)

var unstoredMaps = []protoreflect.Name{"kept_bytes_by_writer", "users_by_lease", "bytes_by_lease"}

func fillMessage(message protoreflect.Message, random *rand.Rand) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		for range random.IntN(3) {
			switch field := fields.Get(index); {
			case slices.Contains(unstoredMaps, field.Name()):
			case field.IsMap():
				values := message.Mutable(field).Map()
				values.Set(drawValue(field.MapKey().Default(), random).MapKey(), drawValue(values.NewValue(), random))
			case field.IsList():
				values := message.Mutable(field).List()
				values.Append(drawValue(values.NewElement(), random))
			default:
				message.Set(field, drawValue(message.NewField(field), random))
			}
		}
	}
}

// drawValue returns a random value of the type of empty.
func drawValue(empty protoreflect.Value, random *rand.Rand) protoreflect.Value {
	bits := random.Uint64() >> random.IntN(80)
	switch typed := empty.Interface().(type) {
	case protoreflect.Message:
		fillMessage(typed, random)
	case bool:
		return protoreflect.ValueOf(bits != 0)
	case int32:
		return protoreflect.ValueOf(int32(bits))
	case int64:
		return protoreflect.ValueOf(int64(bits))
	case uint32:
		return protoreflect.ValueOf(uint32(bits))
	case uint64:
		return protoreflect.ValueOf(bits)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(bits))
	case string:
		return protoreflect.ValueOf(strings.Repeat("é", int(bits%100)))
	case []byte:
		return protoreflect.ValueOf(make([]byte, bits%200))
	}
	return empty
}

// A replica without the generated codecs must derive the same rows.
func TestGeneratedCodecsMatchPackageProto(t *testing.T) {
	random, typeCount := rand.New(rand.NewPCG(1, 2)), 0
	for messageType := range protoregistry.GlobalTypes.RangeMessages {
		if _, ok := messageType.New().Interface().(protocodec.Generated); !ok {
			continue
		}
		typeCount++
		for range 100 {
			message, decoded := messageType.New().Interface(), messageType.New().Interface()
			fillMessage(message.ProtoReflect(), random)
			expected, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
			require.NoError(t, err)
			require.Equal(t, string(expected), string(appendMessage(nil, message)), "%T", message)
			require.NoError(t, unmarshalRow(expected, decoded))
			require.True(t, proto.Equal(message, decoded), "%T", message)
		}
	}
	require.NotZero(t, typeCount)
}
