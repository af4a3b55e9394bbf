// Package placementpb holds the cluster map's rows and log commands.
package placementpb
