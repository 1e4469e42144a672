package adapters

import (
	"strings"

	networkingv1 "k8s.io/api/networking/v1"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// kongPatternPrefix precedes a regular expression in a path for Kong.
const kongPatternPrefix = "/~"

var (
	// textControllers are parts of the names of controllers that read a path as a regular expression only if an annotation
	// with one of patternAnnotations says so.
	textControllers    = []string{"nginx", "traefik", "alb"}
	patternAnnotations = []string{"use-regex", "use-regex-path-match", "path-regex", "rewrite-target", "router.pathmatcher"}
	// patternHostnames has "CLASS/HOSTNAME" for each rule of an Ingress with such an annotation. ingress-nginx applies it to all
	// paths of that hostname.
	patternHostnames = NewIndex[struct{}]("hostnames with regular expressions")
)

func init() {
	register(newCaptureAdapter("the hostnames of Ingresses", OnObject(commit.IngressClasses, publishIngressClass), OnObject(commit.Ingresses, adaptIngress)))
}

func adaptIngress(c *Context, ingress *networkingv1.Ingress) {
	publisher := newRoutePublisher(c, ingress.Namespace, "ingress "+ingress.Name)
	if publisher.tenant == "" && !c.Options.FeatureVersion.Has(feature.IngressAddresses) {
		return
	}
	class := findIngressClass(c, ingress)
	status := publishIngressStatus(c, ingress, class)
	publishPatternHostnames(c, ingress, class)
	if publisher.tenant == "" {
		return
	}
	hasDefaultBackend := ingress.Spec.DefaultBackend != nil && c.Options.FeatureVersion.Has(feature.DefaultBackends)
	for _, scope := range listIngressScopes(c, ingress, class, status, &publisher.claimant) {
		// Each key has the name, which can come from an annotation.
		if hasObjectLimits(c) {
			scope.name = ShortenName(scope.name)
		}
		// Without rules, the default backend takes the requests that name no hostname of the class.
		if hasDefaultBackend && len(ingress.Spec.Rules) == 0 {
			publisher.publishMatches(c, scope, "", []pathMatch{{}})
		}
		for index := range ingress.Spec.Rules {
			rule := &ingress.Spec.Rules[index]
			publisher.publishMatches(c, scope, rule.Host, listIngressPaths(c, class, rule))
			if hasDefaultBackend {
				publisher.publishMatches(c, scope, rule.Host, []pathMatch{{matchType: unmatchedPaths}})
			}
		}
	}
}

func publishPatternHostnames(c *Context, ingress *networkingv1.Ingress, class ingressClass) {
	if !c.Options.FeatureVersion.Has(feature.DottedPaths) {
		return
	}
	var hasPatterns bool
	for key, value := range ingress.Annotations {
		for _, name := range patternAnnotations {
			hasPatterns = hasPatterns || strings.HasSuffix(key, "/"+name) && value != "false"
		}
	}
	if !hasPatterns {
		return
	}
	name := ShortenName(class.name)
	for _, rule := range ingress.Spec.Rules {
		patternHostnames.Publish(c, FormatKey(name, rule.Host), struct{}{})
	}
}

func listIngressPaths(c *Context, class ingressClass, rule *networkingv1.IngressRule) (paths []pathMatch) {
	// The default backend serves a rule without paths.
	if rule.HTTP == nil || len(rule.HTTP.Paths) == 0 {
		return []pathMatch{{}}
	}
	class.name, class.controller = ShortenName(class.name), ShortenName(class.controller)
	for _, path := range rule.HTTP.Paths {
		switch ptr.Deref(path.PathType, "") {
		case networkingv1.PathTypeExact:
			paths = append(paths, newPathMatch(path.Path, exactPath))
		case networkingv1.PathTypePrefix:
			paths = append(paths, newPathMatch(path.Path, pathPrefix))
		default:
			paths = append(paths, listSpecificMatches(c, class, rule.Host, path.Path)...)
			continue
		}
		// ingress-nginx reads a path of any type as a regular expression if its hostname is in patternHostnames.
		if strings.Contains(class.controller, "nginx") {
			paths = append(paths, listSpecificMatches(c, class, rule.Host, path.Path)[1:]...)
		}
	}
	return paths
}

// listSpecificMatches is listPatternMatches for a path of the type ImplementationSpecific.
func listSpecificMatches(c *Context, class ingressClass, hostname, path string) []pathMatch {
	if !c.Options.FeatureVersion.Has(feature.DottedPaths) {
		return listPatternMatches(c, path)
	}
	if strings.Contains(class.controller, "kong") {
		path = strings.TrimPrefix(path, kongPatternPrefix)
	}
	matches := listPatternMatches(c, path)
	if text := matches[0].path; len(matches) == 1 && text != strings.ToLower(text) && strings.Contains(class.controller, "nginx") {
		matches = append(matches, pathMatch{text, dottedPrefix})
	}
	if len(matches) > 1 && class.hasController(textControllers) && !patternHostnames.Has(c, FormatKey(class.name, hostname)) {
		return matches[:1]
	}
	return matches
}
