review-4.md