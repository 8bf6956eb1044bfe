package value

import (
	"reflect"
	"unsafe"

	"go.starlark.net/starlark"
)

// The interpreter has no accessors for the capacity of its containers.
var (
	listElementsField, _ = reflect.TypeFor[starlark.List]().FieldByName("elems")
	hashTableField, _    = reflect.TypeFor[starlark.Dict]().FieldByName("ht")
	bucketsField, _      = hashTableField.Type.FieldByName("table")
	nextBucketField, _   = bucketsField.Type.Elem().FieldByName("next")
)

// GetListElements returns the slice in which list stores its elements, with its capacity.
func GetListElements(list *starlark.List) []starlark.Value {
	return *(*[]starlark.Value)(unsafe.Add(unsafe.Pointer(list), listElementsField.Offset))
}

// GetRetainedSize is GetShallowSize plus unused capacity and the memory of handles and boxed values. It depends
// on the history of v, so no step count or limit on one value may use it.
func GetRetainedSize(v starlark.Value) int {
	switch v := v.(type) {
	case nil, starlark.NoneType, starlark.Bool:
		return 0
	case starlark.Int:
		if number, isInt64 := v.Int64(); isInt64 && number == int64(int32(number)) {
			return 0
		}
		return headerSize + ElementSize + GetShallowSize(v)
	case *starlark.List:
		return headerSize + cap(GetListElements(v))*ElementSize
	case *starlark.Dict, *starlark.Set:
		return hashTableSize + (countBuckets(v)-1)*int(bucketsField.Type.Elem().Size())
	case Artifact:
		return int(unsafe.Sizeof(*v.Ref)+unsafe.Sizeof(*v.Ref.Producer)) + len(v.Ref.GetDigest()) + len(v.Ref.GetNode())
	}
	if size := GetShallowSize(v); size > 0 {
		return size
	}
	return int(reflect.Indirect(reflect.ValueOf(v)).Type().Size()) + len(GetRetainedText(v))
}

// countBuckets includes the overflow buckets of a dict or set, which a deletion does not free.
func countBuckets(table starlark.Value) (bucketCount int) {
	buckets := reflect.ValueOf(table).Elem().FieldByIndex(hashTableField.Index).FieldByIndex(bucketsField.Index)
	for index := range buckets.Len() {
		for bucket := buckets.Index(index); bucket.IsValid(); bucket = bucket.FieldByIndex(nextBucketField.Index).Elem() {
			bucketCount++
		}
	}
	return max(bucketCount, 1)
}

// GetRetainedText returns the text of a string or bytes, or that of the result of a method such as elems. Otherwise it returns "".
func GetRetainedText(v starlark.Value) string {
	text := reflect.ValueOf(v)
	if text.Kind() == reflect.Struct && text.NumField() > 0 {
		text = text.Field(0)
	}
	if text.Kind() != reflect.String {
		return ""
	}
	return text.String()
}
