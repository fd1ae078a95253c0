# A day's rollout, timed
