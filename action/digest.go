package action

import (
	"unsafe"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
)

// The digest is described in docs/internals/formats/action-block.md. Both factors are odd.
const (
	digestValueFactor  = 0x9e3779b97f4a7c15
	digestNumberFactor = 0xc2b2ae3d27d4eb4f
)

// Digest hashes a canonical action without its time and actor. It is the same in every process and release.
func (a *Action) Digest() uint64 {
	if a.cachedDigest != 0 {
		return a.cachedDigest
	}
	return a.computeDigest()
}

// CacheDigests computes the result of each action's Digest now, which is cheapest right after decoding, while the
// actions are in the CPU cache. Neither the actions nor copies of them may be modified afterwards.
func CacheDigests(actions []Action) {
	for index := range actions {
		actions[index].cachedDigest = actions[index].computeDigest()
	}
}

func (a *Action) computeDigest() uint64 {
	d := digest(0).addString(a.Cluster).addWord(uint64(a.Version)).addString(a.Tenant).addWord(uint64(a.PrevVersion))
	return uint64(d.addBody(a.Body))
}

// digest is the hash of a sequence of words. Each step is a bijection, so a change of one word always changes it.
type digest uint64

func (d digest) addWord(word uint64) digest {
	d = (d ^ digest(word)) * digestValueFactor
	return d ^ d>>32
}

func (d digest) addString(text string) digest { return d.addWord(xxh3.HashString(text)) }

// addNumber adds a kind, a field number or a length.
func (d digest) addNumber(number int) digest { return d.addWord(uint64(number+1) * digestNumberFactor) }

func (d digest) addBody(body Body) digest {
	s, message := inspectBody(body)
	return d.addNumber(int(s.kind)).addMessage(s, message)
}

// addMessage leaves out zero fields, so that a new field does not change the digest of an action without it.
func (d digest) addMessage(s *schema, message unsafe.Pointer) digest {
	for index := range s.fields {
		f := &s.fields[index]
		var word uint64
		switch value := f.getAddress(message); f.valueType {
		case typeString:
			if text := *(*string)(value); text != "" {
				word = xxh3.HashString(text)
			}
		case typeInt:
			word = uint64(*(*int)(value))
		case typeBool:
			word = protowire.EncodeBool(*(*bool)(value))
		default:
			if count := countItems(value); count > 0 {
				d = d.addNumber(index+1).addNumber(count).addList(f, value)
			}
		}
		if word != 0 {
			d = d.addNumber(index + 1).addWord(word)
		}
	}
	return d.addNumber(0)
}

func (d digest) addList(f *field, list unsafe.Pointer) digest {
	for index := range countItems(list) {
		switch item := f.locateItem(list, index); f.valueType {
		case typeStrings:
			d = d.addString(*(*string)(item))
		case typeAmounts:
			d = d.addString((*Amount)(item).Name).addWord(uint64((*Amount)(item).Value))
		case typeLabels:
			d = d.addString((*Label)(item).Key).addString((*Label)(item).Value)
		case typeBodies:
			d = d.addBody(*(*Body)(item))
		default:
			d = d.addMessage(f.items, item)
		}
	}
	return d
}
